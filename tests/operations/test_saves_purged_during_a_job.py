"""A save that loses a file while the job that loaded it runs."""

import subprocess

from support import MOORINGS


def test_a_job_that_changes_nothing_saves_if_its_save_is_no_longer_whole(a, tmp_path):
    a.publish("sst", a.put(bytes(100_000)))
    a.save(folder := tmp_path / "saves")
    run = [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}", "--"]
    subprocess.run([*run, "rm", *folder.glob("save-*/n*/*.bin")], check=True)
    assert a.load(folder) == ["sst"]
