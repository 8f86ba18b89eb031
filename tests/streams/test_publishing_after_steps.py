"""A checkpoint that is published after a team's step never gets ahead of that step."""

import asyncio
import contextlib

import pytest

import moorings
import moorings.aio
from arrays.test_teams import SECONDS, on_each
from streams.test_callers_at_once import handling, signal_soon
from streams.test_team_writers import close, open_writers, row, steps_in, write_rows
from support import WrongAnswer
from support.faults import paused
from support.open_bugs import begin


@pytest.fixture
def teams(cluster, connect):
    workers = [connect(cluster.nodes[rank % 3]) for rank in range(4)]
    return [moorings.Team(worker, [it.id for it in workers]) for worker in workers]


@pytest.mark.parametrize("rank", [0, 2])
def test_a_save_of_a_full_stream_has_every_step_before_its_checkpoint(teams, a, tmp_path, rank):
    writers = open_writers(teams, keep=2)
    for day in range(4):
        write_rows(writers, day)
        teams[rank].worker.publish("checkpoint", day, timeout=SECONDS)
    a.save(tmp_path / "saves")
    del writers
    a.load(tmp_path / "saves")
    # The stream is still full, and neither opening, skipping nor closing needs room.
    writers = open_writers(teams, keep=2, resume=True)
    assert writers[0].last_step == a.lookup("checkpoint") == 3
    write_rows(writers, 3)
    close(writers)
    writers = open_writers(teams, keep=2, resume=True)
    with pytest.raises(moorings.Timeout):
        writers[1].write(row(1, 4), step=4, timeout=0.2)
    reading = begin(steps_in, a.reader("ocean", cursor="out"))
    write_rows(writers, 4)
    close(writers)
    assert reading.result() == list(range(5))


def test_a_handler_that_lands_in_a_write_to_a_full_stream_can_publish(a):
    out = moorings.Team(a, [a.id]).writer("ocean", keep=1, cursors=["out"])
    for day in range(3):
        out.write({}, step=day, timeout=SECONDS)

    def checkpoint():
        try:
            out.flush(timeout=SECONDS)
        except moorings.Refused:
            a.publish("checkpoint", 2, timeout=SECONDS)
            raise SystemExit from None
        signal_soon()  # The write had yet to begin.

    with handling(checkpoint), pytest.raises(SystemExit):
        signal_soon()
        out.write({}, step=3, timeout=SECONDS)
    assert a.stats()["streams"]["ocean"]["items"] == 3


def test_publish_waits_for_a_late_rank_and_then_goes_on_with_one_warning(teams, a, capfd):
    writers, worker = open_writers(teams), teams[1].worker
    write_rows(writers[:3], 0)
    with pytest.raises(moorings.Timeout, match="steps to be confirmed"):
        worker.publish("checkpoint", 0, timeout=0.1)
    assert a.published() == ["ocean"]
    for _ in range(100):  # Short tries add up.
        with contextlib.suppress(moorings.Timeout, moorings.Unavailable):
            worker.publish("checkpoint", 0, timeout=1)
            break
    assert worker.lookup("checkpoint") == 0
    worker.publish("another", 0, timeout=SECONDS)
    assert capfd.readouterr().err.count('publishing ahead of a step of "ocean"') == 1


SLOW_SHARE = pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6284")


@pytest.mark.parametrize("size", [1, pytest.param(2, marks=SLOW_SHARE)])
def test_publish_waits_on_for_a_step_that_has_yet_to_reach_its_backup(start, connect, capfd, size):
    nodes = start(2).nodes
    workers = [connect(nodes[0]) for _ in range(size)]
    writers = open_writers([moorings.Team(it, [it.id for it in workers]) for it in workers])
    with paused(nodes[1].pid):
        write_rows(writers, 0)
        with pytest.raises(moorings.Error):
            workers[0].publish("checkpoint", 0, timeout=7)
    if "publishing ahead" in capfd.readouterr().err:
        raise WrongAnswer("it gave up on a step that every rank had written")


@pytest.mark.parametrize("victim", [0, 3])
def test_publish_says_once_that_a_step_has_gone_with_its_writer(teams, a, victim):
    writers, worker = open_writers(teams), teams[1].worker
    writers[1].write(row(1, 0), step=0, timeout=SECONDS)
    teams[victim].worker.close()
    with pytest.raises(moorings.PeerGone, match=f"nothing was published.*rank {victim}"):
        worker.publish("checkpoint", 0, timeout=SECONDS)
    assert a.published() == ["ocean"]
    worker.publish("status", "failed", timeout=SECONDS)


def test_a_rank_can_be_two_steps_ahead_again_once_a_full_stream_has_emptied(teams, a):
    writers, reader = open_writers(teams, keep=1), a.reader("ocean", cursor="out")
    for day in 0, 1:
        write_rows(writers, day)
    assert on_each(writers, lambda it: it.flush(timeout=SECONDS)) == [None] * 4
    for _ in range(2):
        reader.read(timeout=SECONDS).done()
    for rank, writer in enumerate(writers):
        for day in 2, 3:
            writer.write(row(rank, day), step=day, timeout=SECONDS)
    close(writers)
    assert steps_in(reader) == [2, 3]


def test_a_rank_that_closes_beside_a_full_stream_disagrees_with_one_that_writes(teams):
    writers = open_writers(teams, keep=1)
    for day in range(3):
        write_rows(writers, day)

    def go_on(rank):
        if rank:
            writers[rank].write(row(rank, 3), step=3, timeout=SECONDS)
        writers[rank].close(timeout=SECONDS)

    assert all("rank 0 closes the writer" in str(it) for it in on_each(range(4), go_on))


def test_an_awaited_publish_lets_the_other_ranks_of_its_loop_write(a, b):
    async def rank(worker, delay):
        worker = moorings.aio.Worker(worker)
        out = await moorings.aio.Team(worker, [a.id, b.id]).writer("ocean", cursors=["out"])
        await asyncio.sleep(delay)
        await out.write({}, step=0)
        await worker.publish("checkpoint", 0)
        items = (await worker.stats())["streams"]["ocean"]["items"]
        await out.close()
        return items

    async def main():
        return await asyncio.gather(rank(a, 0), rank(b, 0.3))

    assert asyncio.run(main()) == [1, 1]
