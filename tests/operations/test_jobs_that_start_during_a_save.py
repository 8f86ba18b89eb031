"""A job that starts while its predecessor saves."""

import fcntl
import subprocess
import sys

from support import MOORINGS, demand

READ = "import moorings; print(moorings.connect().lookup('day'))"


def job(folder):
    return [MOORINGS, "run", "--hosts=1", "--memory=64MiB", f"--checkpoint={folder}", "--"]


def test_a_job_that_waits_for_a_save_goes_on_from_it(a, tmp_path):
    folder, pipe = tmp_path / "saves", subprocess.PIPE
    for day in 10, 20:
        a.publish("day", day)
        subprocess.run(
            [MOORINGS, "save", "--as-checkpoint", f"--node={a.address}", folder], check=True
        )
    # The second save is put back to just before its last rename.
    unfinished = (folder / "save-000002").rename(tmp_path / "unfinished")
    with open(folder / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        words = [*job(folder), sys.executable, "-c", READ]
        with subprocess.Popen(words, stdout=pipe, stderr=pipe, text=True) as successor:
            assert any("under way" in line for line in successor.stderr)
            unfinished.rename(folder / "save-000002")
            lock.close()
            day, _ = successor.communicate(timeout=60)
    demand(day != "10\n", "it began at day 10, once day 20 was saved")
