"""Stale saves of emptied prefixes."""

import contextlib

import pytest

import moorings
from support import demand


@pytest.fixture
def job(start, connect):
    """Gives a worker of a new cluster."""
    return lambda: connect(start(1, copies=1, memory="64MiB").nodes[0])


def test_a_stale_save_does_not_refill_an_emptied_prefix(job, tmp_path):
    successor, stale = job(), job()
    successor.publish("day", 10)
    successor.publish("todo/day-11", 11)
    successor.save(folder := tmp_path / "saves")
    stale.load(folder)
    successor.unpublish("todo/day-11")
    successor.publish("day", 40)
    successor.save(folder)
    with contextlib.suppress(moorings.Refused):
        stale.save(folder, "todo/")
    demand("todo/day-11" not in (names := job().load(folder)), names)
