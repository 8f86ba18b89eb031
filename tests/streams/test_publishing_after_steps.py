"""A checkpoint that is published after a team's step never gets ahead of that step."""

import asyncio
import contextlib
import itertools
import os
import signal
import subprocess
import sys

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


@pytest.mark.parametrize(
    "size, slow, publisher, steps",
    [(1, 0, 0, 1), (2, 0, 0, 1), (2, 1, 0, 2), (3, 2, 1, 1), (2, None, 0, 1)],
)
def test_publish_waits_on_for_a_step_that_has_yet_to_reach_its_backup(
    start, connect, capfd, size, slow, publisher, steps
):
    nodes = start(2, expel_after=120).nodes
    workers = [connect(nodes[0]) for _ in range(size)]
    writers = open_writers([moorings.Team(it, [it.id for it in workers]) for it in workers])
    with paused(nodes[1].pid):
        for step, rank in itertools.product(range(steps), range(size)):
            fields = row(rank, step) if slow is None else row(0, step) if rank == slow else {}
            writers[rank].write(fields, step=step, timeout=SECONDS)
        with pytest.raises(moorings.Timeout, match="steps to be confirmed"):
            workers[publisher].publish("checkpoint", 0, timeout=7)
    workers[publisher].publish("checkpoint", 0, timeout=SECONDS)
    assert workers[0].stats()["streams"]["ocean"]["items"] == steps
    assert "publishing ahead" not in capfd.readouterr().err


def test_publish_waits_on_for_a_rank_0_that_has_written_and_is_paused(cluster, a, capfd):
    source = """if True:
        import os, signal, sys, moorings
        team = moorings.Team.join(moorings.connect(sys.argv[1]), "model", 0, 2)
        with team.writer("ocean", cursors=["out"]) as out:
            out.write({}, step=0)
            os.kill(os.getpid(), signal.SIGSTOP)
    """
    with subprocess.Popen([sys.executable, "-c", source, cluster.nodes[1].address]) as rank_0:
        try:
            team = moorings.Team.join(a, "model", 1, 2, timeout=SECONDS)
            out = team.writer("ocean", cursors=["out"], timeout=SECONDS)
            os.waitpid(rank_0.pid, os.WUNTRACED)
            out.write({}, step=0, timeout=SECONDS)
            with pytest.raises(moorings.Timeout, match="steps to be confirmed"):
                a.publish("checkpoint", 0, timeout=7)
            rank_0.send_signal(signal.SIGCONT)
            a.publish("checkpoint", 0, timeout=SECONDS)
            assert a.stats()["streams"]["ocean"]["items"] == 1
        finally:
            rank_0.kill()
    assert "publishing ahead" not in capfd.readouterr().err


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6374")
def test_publish_waits_on_for_a_rank_that_has_written_on_a_silent_host(start, connect, capfd):
    nodes = start(3, expel_after=120).nodes
    workers = [connect(node) for node in nodes[:2]]
    writers = open_writers([moorings.Team(it, [it.id for it in workers]) for it in workers])
    with paused(nodes[1].pid):
        for writer in writers:
            writer.write({}, step=0, timeout=SECONDS)
        for _ in range(60):
            # Once it has given up on the step, its own put may try the silent host first.
            with contextlib.suppress(moorings.Timeout, moorings.Unavailable, moorings.NotSaved):
                workers[0].publish("checkpoint", 0, timeout=1)
            if "publishing ahead" in capfd.readouterr().err:
                raise WrongAnswer("it gave up on a step that every rank had written")


def test_rank_0_goes_on_without_a_late_rank_and_the_step_is_still_added(teams, a, capfd):
    writers = open_writers(teams)
    write_rows(writers[:3], 0)
    teams[0].worker.publish("checkpoint", 0, timeout=SECONDS)
    assert 'publishing ahead of a step of "ocean"' in capfd.readouterr().err
    writers[3].write(row(3, 0), step=0, timeout=SECONDS)
    write_rows(writers, 1)
    close(writers)
    assert steps_in(a.reader("ocean", cursor="out")) == [0, 1]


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
