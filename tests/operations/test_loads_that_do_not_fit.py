"""A load for which no host has room."""

import contextlib
import itertools

import pytest

import moorings
from support import MB, WrongAnswer, eventually
from support.open_bugs import must_not_raise

pytestmark = pytest.mark.slow

# A wait for room ends after 20 s.
SOON_ENOUGH = 32


@pytest.mark.xfail(reason="bug 4001", raises=WrongAnswer, strict=True)
def test_a_load_waits_for_room_once_and_not_on_each_host(start, connect, tmp_path):
    workers = list(map(connect, start(4, memory="32MiB").nodes))
    first, held = workers[0], []
    first.publish("state", first.put(bytes(4 * MB)))
    first.save(tmp_path / "saves")
    turns = itertools.cycle(workers)

    def is_full():
        with contextlib.suppress(moorings.StoreFull, moorings.Timeout):
            held.append(next(turns).put(bytes(MB), timeout=2))
        return len(held) == 57  # With their backups, these leave 6 MiB in all. The load needs 8.

    eventually(is_full, 60)
    with must_not_raise(moorings.Timeout), pytest.raises(moorings.StoreFull):
        first.load(tmp_path / "saves", timeout=SOON_ENOUGH)
