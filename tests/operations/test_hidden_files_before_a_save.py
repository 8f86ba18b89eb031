"""A directory that has a hidden file, and no save yet."""

import pytest

import moorings


def test_a_hidden_file_does_not_fail_the_first_save(a, tmp_path):
    (folder := tmp_path / "saves").mkdir()
    (folder / ".DS_Store").touch()
    with pytest.raises(moorings.NotFound):
        a.load(folder)
    a.publish("day", 1)
    assert a.save(folder) == ["day"]
