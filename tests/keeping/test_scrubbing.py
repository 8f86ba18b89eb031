"""A spill disk that has gone bad as a whole stops counting, though nobody fetches from it."""

import contextlib
import time

import pytest

from keeping.spill_scenes import MEMORY, put_many
from keeping.test_spill_disks import start_on_faulty_disk
from moorings_check.disk import damage
from support import MB, eventually


@contextlib.contextmanager
def sick_and_sound_hosts(folder):
    """Gives the worker, disk and process of a small host that spills. The others need not."""
    with contextlib.ExitStack() as stack:
        sick = start_on_faulty_disk(stack, folder, folder / "sick", 0)
        for index in 1, 2:
            start_on_faulty_disk(stack, folder, folder / "sound", index, memory=16 * MEMORY)
        eventually(lambda: len(sick[0].stats()["hosts"]) == 3)
        yield sick


def total(worker, figure):
    return sum(host[figure] for host in worker.stats()["hosts"].values())


@pytest.mark.slow
def test_a_disk_that_keeps_no_write_gets_no_more_copies(tmp_path):
    with sick_and_sound_hosts(tmp_path) as (worker, disk, _):
        disk.forgets_writes = lambda: True
        saved = put_many(worker, MEMORY + 4 * MB)
        eventually(lambda: total(worker, "damaged_copies"), 60)
        eventually(lambda: total(worker, "spilled_bytes") == 0, 60)
        eventually(lambda: worker.stats()["under_replicated"] == 0, 60)
        assert total(worker, "spilled_bytes") == 0
        for value in saved:
            value.check(60)


@pytest.mark.slow
def test_a_wiped_disk_of_small_copies_is_not_read_at_the_pace_of_their_confirmation(tmp_path):
    """To condemn a copy takes 0.2 s, which would be 100 s for these in turn."""
    with sick_and_sound_hosts(tmp_path) as (worker, _, node):
        saved = put_many(worker, MEMORY + 550 * 65536, 65536)
        assert total(worker, "spilled_bytes") >= 500 * 65536
        damage(node.pid, tmp_path / "sick")
        eventually(lambda: total(worker, "damaged_copies") >= 500, 60)
        saved[0].check(60)


def test_after_one_read_error_every_copy_on_a_dead_disk_is_checked_at_once(tmp_path):
    """A copy is first due 4 s after it was written, so only a hurry finds it sooner."""

    def is_found_before_it_is_due(attempt):
        (folder := tmp_path / str(attempt)).mkdir()
        with sick_and_sound_hosts(folder) as (worker, disk, _):
            began = time.monotonic()
            saved = put_many(worker, MEMORY + 4 * MB)
            disk.fails_reads = lambda: True
            saved[0].handle.fetch(timeout=60)
            while time.monotonic() < began + 4:
                if total(worker, "damaged_copies") + worker.stats()["under_replicated"] >= 4:
                    return time.monotonic() < began + 4
                time.sleep(0.05)

    # A busy machine can make one try late, and nothing but a hurry can make one early.
    assert any(map(is_found_before_it_is_due, range(15)))
