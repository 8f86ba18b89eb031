"""Damage to one prefix's save, while another prefix goes on being saved."""

import contextlib

import moorings
from support import WrongAnswer


def test_a_save_of_another_prefix_does_not_excuse_damage(a, tmp_path):
    folder = tmp_path / "saves"
    for prefix in "ocean/", "air/":
        a.publish(f"{prefix}day", 400)
        a.save(folder, prefix)
    (folder / "save-000001" / "manifest.json").write_text("")
    with contextlib.suppress(moorings.Refused):
        a.save(folder, "air/")
        raise WrongAnswer(a.load(folder))
