"""An operator recovers on a host that is behind, and names hosts that are alive.

Each scene is played twice. Without `--force` the recovery is refused, and all is whole once the
hosts are back. With it, those that have last copies freeze, and `salvage` saves what they have.
"""

import contextlib
import time

import pytest

import moorings
from support import WrongAnswer, await_stats, command, demand, eventually
from support.faults import declare_dead, paused
from support.network import cut_off, heal, isolated
from support.open_bugs import begin, demand_empty, publish_on
from support.recoveries import assert_recovery_is_refused, force_recovery, is_frozen, salvage

pytestmark = pytest.mark.slow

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
        loader = salvage(last[0], folder, start, connect)
        assert read_names(loader) == scene.names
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
