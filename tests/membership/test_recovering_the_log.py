"""`moorings recover`: what it keeps, and what becomes of hosts and calls that it leaves behind.

Each scene is played twice. Without `--force` the recovery is refused, and all is whole once the
hosts are back. With it, those that have last copies freeze, and `salvage` saves what they have.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from types import SimpleNamespace

import psutil
import pytest

import moorings
from launching.test_run import hosts as hosts
from launching.test_run import launched, python
from support import (
    MB,
    MOORINGS,
    WrongAnswer,
    arbiter_of,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    free_port,
)
from support.faults import Saved, declare_dead, paused
from support.network import cut_off, heal, isolated, shell
from support.open_bugs import begin, demand_empty, publish_on
from support.recoveries import assert_recovery_is_refused, force_recovery, is_frozen
from support.toolchain import PROGRAMS

DATA, GRID = b"tide" * 25_000, b"grid" * 25_000


class Scene:
    """Two keepers, a third host, and one that is cut off from them all, and so falls behind."""

    def __init__(self, start, connect, stack):
        self.connect, self.stack, self.pauses = connect, stack, {}
        self.cluster = start(2, voters=5, memory="64MiB", expel_after=120)
        self.owner, self.backup = self.cluster.nodes
        self.names = {"checkpoint": DATA, "grid": GRID}
        """What the last change to each name that was confirmed has left."""
        self.ticket = None
        for name, data in self.names.items():
            publish_on(self.owner, self.backup, name, data)
        self.heir, self.behind = self.cluster.add_node(), self.cluster.add_node()
        self.others = [self.owner, self.backup, self.heir]
        self.reader = connect(self.behind)
        self.held = self.reader.lookup("checkpoint")
        time.sleep(1)
        cut_off([self.behind], self.others)
        eventually(lambda: len(connect(self.heir).stats()["voters"]) == 3)

    def pause(self, node):
        """They wake in the order of these calls."""
        self.pauses[node] = self.stack.enter_context(contextlib.ExitStack())
        self.pauses[node].enter_context(paused(node.pid))

    def silence(self, node):
        """It finds no later entries in its sockets."""
        others = [it for it in self.cluster.nodes if it is not node]
        cut_off([node], others, "meta l4proto tcp reject with tcp reset")
        self.pause(node)

    def await_repair(self, worker):
        for name in self.names:
            with worker.lookup(name) as handle:
                eventually(lambda handle=handle: self.heir.id in handle.hosts, 20)
        await_stats(worker, under_replicated=0)

    def leave_in_a_ticket(self, worker):
        with worker.lookup("checkpoint") as handle:
            self.ticket = worker.dumps(handle)
        worker.unpublish("checkpoint")
        del self.names["checkpoint"]

    def bring_back(self):
        heal()
        for pause in self.pauses.values():
            pause.close()
            time.sleep(2)

    def dead(self):
        return [node for node in self.others if not node.running]


def only_a_repaired_copy_is_left(scene):
    scene.owner.kill()
    scene.await_repair(scene.connect(scene.backup))
    scene.pause(scene.heir)
    scene.backup.kill()
    return [scene.heir]


def a_backup_that_was_emptied_returns_before_its_heir(scene):
    with paused(scene.backup.pid):
        scene.await_repair(scene.connect(scene.owner))
    time.sleep(3)
    scene.pause(scene.backup)
    scene.pause(scene.heir)
    scene.owner.kill()
    return [scene.heir]


def an_owner_returns_with_an_object_that_was_replaced(scene):
    worker = scene.connect(scene.backup)
    scene.silence(scene.owner)
    scene.await_repair(worker)
    worker.publish("checkpoint", worker.put(b"newer"))
    scene.names["checkpoint"] = b"newer"
    scene.silence(scene.heir)
    scene.backup.kill()
    return [scene.heir, scene.owner]


def only_a_ticket_that_was_made_since_holds_a_value(scene):
    worker = scene.connect(scene.owner)
    scene.backup.kill()
    scene.await_repair(worker)
    scene.leave_in_a_ticket(worker)
    scene.pause(scene.owner)
    scene.heir.kill()
    return [scene.owner]


def the_others_run_on_and_change_names(scene):
    worker = scene.connect(scene.owner)
    with worker.lookup("checkpoint") as handle:
        worker.publish("previous", handle)
    worker.unpublish("checkpoint")
    worker.publish("grid", worker.put(b"finer"))
    worker.publish("new", worker.put(b"unheard"))
    scene.names = {"previous": DATA, "grid": b"finer", "new": b"unheard"}
    return [scene.owner, scene.backup]


scenes = pytest.mark.parametrize(
    "play",
    [
        only_a_repaired_copy_is_left,
        a_backup_that_was_emptied_returns_before_its_heir,
        an_owner_returns_with_an_object_that_was_replaced,
        only_a_ticket_that_was_made_since_holds_a_value,
        the_others_run_on_and_change_names,
    ],
)


def read_names(worker):
    return {name: worker.lookup(name).fetch() for name in worker.published()}


def await_a_leader(node):
    """As an operator would, once every host answers."""

    def has_one():
        return "nothing to recover" in command("recover", node=node, check=False).stderr

    eventually(has_one, 60)
    command("recover", "--accept", node=node)


@pytest.mark.slow
@scenes
@isolated
def test_the_recovery_is_refused_and_nothing_is_lost(start, connect, tmp_path, play):
    with contextlib.ExitStack() as stack:
        scene = Scene(start, connect, stack)
        play(scene)
        assert_recovery_is_refused(scene.behind, without=scene.others)
        with pytest.raises(moorings.Unavailable):
            scene.reader.lookup("checkpoint", timeout=1)
        scene.bring_back()
        restarts = [begin(node.restart) for node in scene.dead()]
        await_a_leader(scene.behind)
        for restart in restarts:
            restart.result()
        assert read_names(scene.reader) == scene.names
        with scene.held:
            assert scene.held.fetch() == DATA
        assert not any(map(is_frozen, scene.cluster.nodes))
        if scene.ticket:
            with scene.reader.loads(scene.ticket) as handle:
                assert handle.fetch() == DATA
        for name in scene.names:
            scene.reader.unpublish(name)
        demand_empty(scene.reader)


@pytest.mark.slow
@scenes
@isolated
def test_with_force_the_last_copies_are_salvaged(start, connect, tmp_path, play):
    with contextlib.ExitStack() as stack:
        scene = Scene(start, connect, stack)
        last = play(scene)
        force_recovery(scene.behind, without=scene.others)
        command("recover", "--accept", node=scene.behind)
        for node in scene.dead():
            declare_dead(node.id, scene.behind)
        scene.bring_back()
        for node in last:
            eventually(lambda node=node: node.listen in scene.reader.stats()["frozen"], 20)
            assert is_frozen(node)
        assert "moorings salvage" in command("status", node=scene.behind).stdout

        folder = tmp_path / "salvaged"
        # The cluster that went on has its names as they were, but their values may have been freed.
        done = command("salvage", folder, node=last[0], check=False)
        lacking = re.findall(r'NOT salvaged: "(.*?)"', done.stdout)
        assert done.returncode == (3 if lacking else 0), done
        current = {"checkpoint": DATA, "grid": GRID}
        assert all(scene.names.get(name) != current.pop(name) for name in lacking)
        loader = connect(start(1, copies=1, memory="64MiB").nodes[0])
        if current:
            loader.load(folder)
        assert read_names(loader) == current
        changed = {name for name, data in scene.names.items() if current.get(name) != data}
        if changed:
            assert set(loader.load(folder / "aside-000001")) == changed
        assert read_names(loader) == current | scene.names
        if scene.ticket:
            assert any(DATA in file.read_bytes() for file in (folder / "last-copies").iterdir())

        # Their copies never count again, so nothing waits for them, and nothing of theirs leaks.
        for node in set(scene.others) - set(scene.dead()):
            node.restart(repaired=False)
        with pytest.raises(moorings.ValueLost):
            scene.held.fetch(timeout=20)
        if scene.ticket:
            with pytest.raises(moorings.ValueLost):
                scene.reader.loads(scene.ticket, timeout=20).fetch()
        await_stats(scene.reader, frozen=[], lost_names=2)
        for name in scene.reader.published():
            scene.reader.unpublish(name)
        demand_empty(scene.reader)


@pytest.mark.slow
@isolated
def test_a_frozen_nodes_salvage_does_not_take_the_live_cluster_back(start, connect, tmp_path):
    cluster = start(2, voters=1, copies=1, memory="64MiB", expel_after=120)
    away, live = cluster.nodes
    there, here = connect(away), connect(live)
    there.publish("state", there.put(b"day 10"))
    there.publish("todo", there.put(b"day 11"))
    assert here.published() == ["state", "todo"] and there.stats()["voters"] == [away.id]
    cut_off([live], [away])
    there.publish("late", there.put(DATA))
    force_recovery(live, without=[away])
    command("recover", "--accept", node=live)
    declare_dead(away.id, live)
    here.publish("state", here.put(b"day 20"), timeout=60)
    here.unpublish("todo")
    heal()
    eventually(lambda: is_frozen(away), 60)

    command("salvage", folder := tmp_path / "salvaged", node=away)
    here.load(folder)
    assert read_names(here) == {"state": b"day 20"}
    here.load(folder / "aside-000001")
    assert read_names(here) == {"state": b"day 10", "todo": b"day 11", "late": DATA}


@pytest.mark.slow
@isolated
def test_a_keeper_that_lost_views_replaced_is_no_reason_to_let_go(start, connect, tmp_path):
    """It answers, but has missed a ticket, and so frees the value."""
    owner, behind, heir = start(3, voters=3, memory="64MiB", expel_after=120).nodes
    publish_on(owner, behind, "checkpoint", DATA)
    time.sleep(1)
    cut_off([behind], [owner, heir])
    maker = connect(owner)
    with maker.lookup("checkpoint") as handle:
        eventually(lambda: handle.hosts == [owner.id, heir.id], 20)
        maker.dumps(handle)
    maker.unpublish("checkpoint")
    with paused(owner.pid):
        heir.kill()
        force_recovery(behind, without=[owner, heir])
        command("recover", "--accept", node=behind)
        command("expel", owner.id, node=behind)
        connect(behind).unpublish("checkpoint")
        heal()
    eventually(lambda: is_frozen(owner), 20)
    time.sleep(5)
    command("salvage", tmp_path / "salvaged", node=owner)
    assert any(DATA in file.read_bytes() for file in tmp_path.glob("salvaged/last-copies/*"))


@pytest.mark.slow
@isolated
def test_a_host_whose_copies_another_has_joins_again_empty(start, connect, tmp_path):
    cluster = start(2, memory="64MiB", expel_after=120, restart_arbiter=False)
    left_out, here = cluster.nodes
    publish_on(left_out, here, "checkpoint", DATA)
    worker = connect(here)
    cut_off([here], [cluster.arbiter, left_out])
    old = connect(left_out, "a name that is lost")
    with paused(left_out.pid):
        cluster.arbiter.kill()
        force_recovery(here, without=[cluster.arbiter, left_out])
        command("recover", "--accept", node=here)
        heal()
    eventually(lambda: len(set(worker.stats()["hosts"]) - {left_out.id}) == 2, 20)
    assert not old.alive
    await_stats(worker, under_replicated=0, absent={}, frozen=[])
    handle = connect(left_out).lookup("checkpoint")
    with paused(here.pid):
        assert handle.fetch() == DATA


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3270")
@isolated
def test_a_forced_recovery_without_hosts_that_run_on_gives_no_older_edition(
    start, connect, tmp_path
):
    lone, *others = start(3, voters=5, copies=1).nodes
    stale, worker = connect(lone), connect(others[0])
    stale.publish("state", 1)
    cut_off([lone], others)
    force_recovery(lone, without=others)
    command("recover", "--accept", node=lone)
    assert stale.lookup("state") == 1
    with contextlib.suppress(moorings.Unavailable, moorings.Expelled):
        worker.publish("state", 2, timeout=60)
        demand(stale.lookup("state") == 2, "a lookup missed a publish that had returned")


# Calls that are under way when the log is recovered, and what was settled before it.


def recover(node, *without):
    command("recover", "--force", "--without", ",".join(other.id for other in without), node=node)
    command("recover", "--accept", node=node)


@pytest.mark.slow
def test_a_recovery_keeps_a_take_overs_fence_and_brings_back_no_name(start, connect):
    cluster = start(3, restart_arbiter=False)
    first = connect(cluster.nodes[0], "a")
    first.publish("removed", 0)
    with moorings.connect(cluster.nodes[1].address, name="a", replace=True) as second:
        second.publish("state", 1)
        assert second.unpublish("removed")
        cluster.arbiter.kill()
        recover(cluster.nodes[0], cluster.arbiter)
        with pytest.raises(moorings.Refused, match="taken"):
            first.publish("state", 2)
        with pytest.raises(moorings.Refused, match="belongs to"):
            connect(cluster.nodes[2], "a")
        second.publish("state", second.lookup("state") + 2)
    assert (first.lookup("state"), first.published()) == (3, ["state"])


@pytest.mark.slow
def test_calls_that_straddle_a_recovery_are_right_or_say_that_they_failed(start, connect):
    cluster = start(3, restart_arbiter=False)
    home, node, _ = cluster.nodes
    worker, holder = connect(node), connect(home, "member")
    for name in "kept", "removed", "replaced":
        worker.publish(name, 1)
    with ThreadPoolExecutor(5) as pool:
        with paused(cluster.arbiter.pid):
            calls = [
                pool.submit(connect, node, "late"),
                pool.submit(moorings.connect, node.address, name="member", replace=True),
                pool.submit(worker.lookup, "kept", timeout=20),
                pool.submit(worker.unpublish, "removed", timeout=20),
                pool.submit(worker.publish, "replaced", 2, timeout=20),
            ]
            time.sleep(0.3)
            cluster.arbiter.kill()
        recover(home, cluster.arbiter)
        claim, take_over, looking, removing, replacing = calls
        assert claim.result().name == "late"
        with take_over.result() as taker:
            eventually(lambda: holder.name is None)
            assert taker.name == "member"
        for call in looking, removing, replacing:
            assert isinstance(call.exception(), moorings.Unavailable | None)
    assert looking.exception() or looking.result() == 1
    if not removing.exception():
        assert removing.result() and "removed" not in worker.published()
    assert worker.lookup("replaced") in ([1, 2] if replacing.exception() else [2])
    assert all([worker.unpublish(name) for name in worker.published()])
    await_empty(worker)


@pytest.mark.slow
def test_a_recovery_under_publishers_takes_back_nothing_that_they_were_told(start, connect):
    cluster = start(3, restart_arbiter=False)
    publishers, stopping = list(map(connect, cluster.nodes)), threading.Event()
    told = {publisher: [] for publisher in publishers}

    def publish(publisher):
        for number in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count()):
            with contextlib.suppress(moorings.Unavailable):
                before = told[publisher][-1:]
                assert not before or publisher.lookup(publisher.id, timeout=5) >= before[0]
                publisher.publish(publisher.id, number, timeout=5)
                told[publisher].append(number)

    def await_more():
        goal = max(map(len, told.values())) + 20
        eventually(lambda: any(map(Future.done, jobs)) or min(map(len, told.values())) > goal, 30)

    with ThreadPoolExecutor(len(publishers)) as pool:
        jobs = [pool.submit(publish, publisher) for publisher in publishers]
        try:
            await_more()
            cluster.arbiter.kill()
            recover(cluster.nodes[2], cluster.arbiter)
            await_more()
        finally:
            stopping.set()
        for job in jobs:
            job.result()
    await_stats(publishers[0], values=len(publishers))


@pytest.mark.slow
@pytest.mark.parametrize("expel_after", [6, 3600])
def test_a_name_whose_keeper_misses_a_recovery_is_whole_when_that_returns(
    start, connect, expel_after
):
    cluster = start(2, copies=1, expel_after=expel_after, restart_arbiter=False)
    home, keeper = cluster.nodes
    reader, publisher = connect(home), connect(keeper)
    publisher.publish("state", 1)
    saved = Saved.put(publisher, MB).hand(publisher, reader)
    assert reader.published() == ["state"]
    with ThreadPoolExecutor() as pool, paused(keeper.pid):
        cluster.arbiter.kill()
        recover(home, cluster.arbiter, keeper)
        looking = pool.submit(reader.lookup, "state")
        if expel_after == 6:
            assert isinstance(looking.exception(20), moorings.Unavailable)
        else:
            assert not wait([looking], 2).done
    assert expel_after == 6 or looking.result() == 1
    eventually(lambda: len(reader.stats()["hosts"]) == 2)
    assert reader.lookup("state") == 1
    saved.check()


# Nodes that were paused while an operator recovered the cluster, or founded another.


def test_an_acceptance_that_succeeds_ends_the_doubt(start, connect):
    first, late, dead = start(3, voters=3).nodes
    with contextlib.ExitStack() as stack:
        with paused(late.pid):
            dead.kill()
            words = "recover", "--force", f"--without={late.id},{dead.id}"
            eventually(lambda: command(*words, node=first, check=False).returncode == 0)
            stack.enter_context(paused(first.pid))
        accepted = command("recover", "--accept", node=late, check=False)
    time.sleep(2)
    demand(accepted.returncode != 0 or not connect(first).stats()["in_doubt"], accepted.stdout)


@pytest.mark.parametrize(
    "wakes",
    [
        "before",
        "in the restart",
        "in a reboot",
        pytest.param(
            "after a wipe",
            marks=pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3863"),
        ),
    ],
)
def test_a_node_of_an_earlier_cluster_captures_no_restarted_node(tmp_path, monkeypatch, wakes):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    port = free_port()

    def launch(name):
        address, listen = f"{tmp_path}/{name}", f"127.0.0.1:{port if name == 'seed' else 0}"
        words = [MOORINGS, "node", f"--listen={listen}", f"--join=127.0.0.1:{port}"]
        words += [f"--socket={address}", "--memory=32MiB"]
        process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return SimpleNamespace(address=address, process=process)

    def found(day, *names):
        nodes = [seed, *_] = [launch(name) for name in ("seed", *names)]
        eventually(lambda: command("init", node=seed, check=False).returncode == 0)
        assert all(node.process.stdout.readline() for node in nodes)
        with moorings.connect(seed.address) as worker:
            eventually(lambda: len(worker.stats()["voters"]) == len(nodes))
            worker.publish("day", day)
        return [node.process for node in nodes]

    def end(process):
        process.kill()
        process.wait()

    with contextlib.ExitStack() as stack:
        seed, old = found(10, "old")
        (asleep := stack.enter_context(contextlib.ExitStack())).enter_context(paused(old.pid))
        end(seed)
        seed, *others = found(40, "a", "b")
        if wakes == "before":
            asleep.close()
            time.sleep(3)
        # So the old node's invitation would be the first.
        with paused(*(node.pid for node in others)):
            end(seed)
            for file in [] if wakes == "in the restart" else tmp_path.glob("seed.*"):
                file.unlink()
            if wakes == "after a wipe":
                shutil.rmtree(state)
            restarted = launch("seed")
            asleep.close()
            time.sleep(3)
        assert restarted.process.stdout.readline()
        with moorings.connect(restarted.address) as worker:
            demand((day := worker.lookup("day")) == 40, day)


# A host that was left out returns while no node of the later generation can be reached.


@pytest.mark.slow
@isolated
def test_a_host_that_hears_of_no_later_generation_gives_no_older_edition(start, connect, tmp_path):
    return_during_a_restart(start, connect, tmp_path, loses_files=False)


@pytest.mark.slow
@isolated
def test_nor_does_it_if_the_restarted_node_has_lost_its_files(start, connect, tmp_path):
    return_during_a_restart(start, connect, tmp_path, loses_files=True)


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3864")
@isolated
def test_nor_does_it_if_the_restarted_node_has_a_wiped_disk(start, connect, tmp_path):
    return_during_a_restart(start, connect, tmp_path, loses_files=True, is_wiped=True)


def return_during_a_restart(start, connect, tmp_path, loses_files, is_wiped=False):
    notes = tmp_path / "state"
    cluster = start(2, voters=5, copies=1, memory="64MiB", expel_after=120, state_directory=notes)
    first, left_out = cluster.nodes
    connect(left_out).publish("state", 1)
    cut_off([left_out], [first])
    shell(f"nft add rule inet cut in ip daddr {left_out.host} drop")
    force_recovery(first, without=[left_out])
    words = "expel", left_out.id, "--dead"
    eventually(lambda: command(*words, node=first, check=False).returncode == 0, 30)
    later = cluster.add_node(join=first.listen)
    connect(later).publish("state", 2)
    eventually(lambda: later.id in connect(later).stats()["voters"], 30)
    os.kill(first.pid, signal.SIGTERM)
    eventually(lambda: not first.running, 30)
    with paused(later.pid), contextlib.suppress(moorings.Unavailable, moorings.Timeout):
        heal()
        first.kill()
        if loses_files:
            os.remove(f"{first.address}.recovered")
        if is_wiped:
            shutil.rmtree(notes)
        first._launch()
        state = moorings.connect(left_out.address, timeout=40).lookup("state", timeout=40)
        demand(state == 2, "a lookup missed a publish that had returned")


# A launcher replaces an arbiter that has ended, and recovers the log when that is safe.

RING = [sys.executable, PROGRAMS / "ring_of_days.py"]


@pytest.fixture(params=["one machine", "three hosts"])
def where(request):
    """The options, and the pattern of the sockets if MOORINGS_NODES does not list them."""
    if request.param == "one machine":
        return ["--hosts=3"], []
    *_, here = options = request.getfixturevalue("hosts")
    # The last of the hosts is this one.
    return ["--host-list=ahoy,belay,localhost", *options[2:]], [here.parent / "*/*/node.sock"]


def ask(job):
    print(file=job.stdin, flush=True)
    assert (day := job.stdout.readline()), job.stderr.read()
    return int(day)


def kill_arbiter(launcher):
    (arbiter := arbiter_of(launcher)).kill()
    arbiter.wait(30)


def load_salvaged(folder):
    with moorings.LocalCluster(2) as cluster, moorings.connect(cluster.nodes[0].address) as worker:
        names = {name: worker.lookup(name) for name in worker.load(folder)}
        return {name: (day, set(field.fetch())) for name, (day, field) in names.items()}


def test_a_busy_job_outlives_its_arbiters_and_is_saved(where, tmp_path):
    options, sockets = where
    with launched(*options, "--memory=256MiB", f"--checkpoint={tmp_path}", *RING, *sockets) as job:
        assert job.stdout.readline() == "0\n", job.stderr.read()
        for _ in range(2):
            ask(job)
            kill_arbiter(job)
        ask(job)
        output, errors = job.communicate("", timeout=120)
    assert job.returncode == 0 and "another is started" in errors, errors
    day = int(output)
    assert load_salvaged(tmp_path) == {f"ocean/{rank}": (day, {day}) for rank in range(3)}


ONE_DAY = """
    import moorings, numpy
    with moorings.connect() as worker:
        worker.publish("ocean", (7, worker.put(numpy.full(1 << 15, 7))))
    print(flush=True)
    input()
"""


def test_a_job_is_saved_though_its_arbiter_dies_as_it_ends(where, tmp_path):
    with launched(*where[0], "--memory=64MiB", f"--checkpoint={tmp_path}", *python(ONE_DAY)) as job:
        assert job.stdout.readline(), job.stderr.read()
        kill_arbiter(job)
        errors = job.communicate("\n", timeout=120)[1]
    assert job.returncode == 0 and load_salvaged(tmp_path) == {"ocean": (7, {7})}, errors


def test_the_recovery_waits_for_a_silent_host_and_keeps_what_only_that_knows(start, connect, capfd):
    cluster = start(3, copies=1, expel_after=60)
    here, _, silent = cluster.nodes
    writer, reader, first = connect(silent), connect(here), cluster.arbiter.id
    writer.publish("state", writer.put(b"day 7" * MB))
    said = []
    with paused(silent.pid):
        cluster.arbiter.kill()
        eventually(lambda: said.append(capfd.readouterr().err) or silent.id in "".join(said), 60)
        assert cluster.arbiter.running and reader.stats()["leader"] is None
    assert reader.lookup("state", timeout=30).fetch() == b"day 7" * MB
    eventually(lambda: cluster.arbiter.id != first)
    assert reader.stats()["voters"] == [cluster.arbiter.id]


def test_a_successor_that_dies_before_it_has_recovered_is_replaced_too(start, connect):
    cluster = start(2)
    saved = Saved.put(worker := connect(cluster.nodes[0]), MB)
    worker.publish("day", 7)
    cluster.arbiter.kill()
    eventually(lambda: cluster.arbiter.running)
    time.sleep(1)
    cluster.arbiter.restart()
    assert worker.lookup("day", timeout=30) == 7
    saved.check()
    connect(cluster.add_node(), "newcomer")
    last = cluster.arbiter.pid
    cluster.close()
    assert not cluster.arbiter.running and not psutil.pid_exists(last)


def test_an_arbiter_that_is_stopped_in_order_is_replaced_and_gets_its_vote_back(start, connect):
    cluster = start(2)
    worker, first = connect(cluster.nodes[0]), cluster.arbiter.id
    os.kill(cluster.arbiter.pid, signal.SIGTERM)
    eventually(lambda: worker.stats()["voters"] == [cluster.arbiter.id] != [first], 60)
    worker.publish("day", 7, timeout=30)


def test_up_outlives_its_arbiter():
    with contextlib.ExitStack() as stack:
        up = subprocess.Popen([MOORINGS, "up", "--json", "--hosts=2"], stdout=subprocess.PIPE)
        stack.enter_context(up)
        stack.callback(up.terminate)
        address = json.loads(up.stdout.readline())["nodes"][0]["address"]
        worker = stack.enter_context(moorings.connect(address))
        worker.publish("day", 7)
        kill_arbiter(up)
        worker.publish("day", worker.lookup("day", timeout=30) + 1, timeout=30)
        assert worker.lookup("day") == 8 and up.poll() is None
