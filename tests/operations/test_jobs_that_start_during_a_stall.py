"""A job that starts while its predecessor's last save waits for a sync."""

import fcntl
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support import demand
from support.checkpointed_jobs import Job


@pytest.mark.slow
def test_a_job_does_not_start_from_the_save_before_one_that_stalls(tmp_path):
    with Job(folder := tmp_path / "saves", tmp_path / "first") as first:
        first.end()
    unfinished = (folder / "save-000001").rename(folder / f"partial-{0:016}")
    with ThreadPoolExecutor() as pool, open(folder / "moorings.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        wait([starting := pool.submit(Job, folder, tmp_path / "second")], 45)
        unfinished.rename(folder / "save-000001")
    with starting.result() as second:
        demand(second.day != 1, second.said())
