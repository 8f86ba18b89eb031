"""A team's writer waits neither for room that it should have, nor for a node that has ended."""

import numpy as np
import pytest

import moorings
from arrays.test_teams import SECONDS, on_each
from streams.test_team_writers import open_writers
from support import MB, WrongAnswer, demand
from support.faults import declare_dead
from support.open_bugs import begin, must_not_raise

NO_ROOM = moorings.StoreFull, moorings.Timeout


def teams_on(nodes, connect):
    workers = [connect(node) for node in nodes]
    return [moorings.Team(worker, [it.id for it in workers]) for worker in workers]


def share(rank, ranks, nbytes):
    return {"sst": moorings.Tile(np.ones(nbytes, "u1"), rank * nbytes, ranks * nbytes)}


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6025")
def test_plots_that_each_show_another_step_do_not_hold_up_a_writer_that_drops(start, connect):
    """Each store has room for eight steps and their backups, where five should do."""
    nodes = start(2, memory="16MiB").nodes
    writers = open_writers(teams_on(nodes, connect), keep=2, when_full="drop", cursors=[])
    plots, shown = connect(nodes[0]), []
    for step in range(40):
        with must_not_raise(*NO_ROOM):
            for rank, writer in enumerate(writers):
                writer.write(share(rank, 2, MB), step=step, timeout=5)
            for writer in writers:
                writer.flush(timeout=5)
        reader = plots.reader("ocean")
        item = reader.read(timeout=SECONDS)
        assert item.body["sst"][0] == 1
        shown.append((reader, item))


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6172")
def test_a_writer_whose_reader_keeps_up_needs_room_for_only_two_steps(start, connect):
    nodes = start(3, memory="32MiB").nodes
    writers = open_writers(teams_on(nodes, connect), keep=1)

    def keep_up(reader):
        while item := reader.read():
            item.done()
            del item

    def model(rank):
        for step in range(60):
            writers[rank].write(share(rank, 3, 15 * MB // 2), step=step, timeout=5)
        writers[rank].close(timeout=5)

    begin(keep_up, connect(nodes[0]).reader("ocean", cursor="out"))
    errors = on_each(range(3), model)
    demand(not any(isinstance(it, NO_ROOM) for it in errors), errors)
    assert not any(errors)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6174")
def test_a_writer_soon_ends_once_the_process_of_a_ranks_node_has(start, connect):
    stays, ends, *_ = start(4, memory="64MiB", expel_after=120).nodes
    writer, _ = open_writers(teams_on([stays, ends], connect))
    ends.kill()
    try:
        with must_not_raise(moorings.Timeout), pytest.raises(moorings.PeerGone):
            writer.write(share(0, 2, 100))
            writer.flush(timeout=5)
    finally:
        declare_dead(ends.id, stays)
