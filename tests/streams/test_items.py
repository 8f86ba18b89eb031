"""What an item holds, and what passing it on waits for."""

import contextlib
from concurrent.futures import wait

import numpy as np
import pytest

import moorings
import moorings.aio
from support import WrongAnswer, demand
from support.faults import paused
from support.open_bugs import begin, demand_empty

SECONDS = 60
NOT_NOW = moorings.Timeout, moorings.Unavailable


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6067")
def test_an_item_that_is_done_keeps_no_value_that_was_dropped(a, b):
    with a.writer("samples", cursors=["train"]) as out, a.put(np.ones(50_000)) as made:
        out.append(made)
    with b.reader("samples", cursor="train") as reader:
        item = reader.read(timeout=SECONDS)
        with item, item.body as sample:
            assert sample.fetch().all()
    a.unpublish("samples")
    demand_empty(b)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6076")
def test_sending_a_steps_field_keeps_to_its_timeout_while_a_host_is_silent(start, connect):
    """There are two hosts, so that no takeover ends the wait."""
    there, here = start(2, memory="64MiB", expel_after=120).nodes
    model, worker, other = connect(there), connect(here), connect(here)
    with moorings.Team(model, [model.id]).writer("ocean", cursors=["out"]) as out:
        out.write({"sst": moorings.Tile(np.ones(50_000), 0, 50_000)})
    item = worker.reader("ocean", cursor="out").read(timeout=SECONDS)
    field = item.body["sst"]
    with paused(there.pid):
        sending = begin(lambda: worker.send(other.id, field, timeout=0.3))
        ended = wait([sending], 4).done
    with contextlib.suppress(*NOT_NOW):
        sending.result(SECONDS)
    demand(ended, "a send with a timeout of 0.3 s took over 4 s")
