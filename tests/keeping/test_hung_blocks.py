"""Blocks of a spill disk that hang hold up only their own values."""

import contextlib
import threading
from math import inf

import pytest

import moorings
from keeping.spill_scenes import directory as directory
from keeping.spill_scenes import push_to_disk, put_many
from keeping.test_spill_disks import start_on_faulty_disk
from support import MB, WrongAnswer
from support.open_bugs import must_not_raise

NOT_NOW = moorings.Timeout, moorings.Unavailable


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6248")
def test_hung_blocks_keep_no_sound_copy_from_another_host(tmp_path, directory):
    with contextlib.ExitStack() as stack:
        maker, disk, _ = start_on_faulty_disk(stack, tmp_path, directory, 0, "--copies=1")
        values = put_many(maker, 32 * MB, each=MB)
        push_to_disk(maker)
        reader, _, _ = start_on_faulty_disk(stack, tmp_path, directory, 1, "--copies=1")
        maker.send(reader.id, [value.handle for value in values])
        handles = reader.recv(timeout=60).body

        # The disk asks about a read's offset, then its delay, and goes on asking in a new thread.
        call = threading.local()
        disk.is_full = lambda: setattr(call, "hangs", False)
        disk.is_bad_block = lambda offset: setattr(call, "hangs", offset < 12 * MB)
        disk.delay_s = lambda: inf if getattr(call, "hangs", True) else 0
        try:
            for handle in handles[:12] * 2:
                with contextlib.suppress(*NOT_NOW):
                    handle.fetch(timeout=0.3)
            with must_not_raise(*NOT_NOW):
                assert values[25].matches(handles[25].fetch(timeout=5))
        finally:
            disk.delay_s = lambda: 0
