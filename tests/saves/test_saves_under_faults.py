"""A save is whole or absent, and a load publishes all or none, whatever fails meanwhile."""

import contextlib
import fcntl
import itertools
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import moorings
from support import MB, MOORINGS, await_empty, await_stats, command, eventually, noise
from support.faults import declare_dead, keepers, paused
from support.network import isolated, shell

PARTS = 6


def field(day, part):
    return noise(2 * MB if part else 40 * MB, day * PARTS + part)


class Scene:
    """Three small hosts with day 1 saved, and day 2 published."""

    def __init__(self, start, connect, tmp_path, folder, **settings):
        (spills := tmp_path / "spills").mkdir()
        self.cluster = start(3, memory="64MiB", spill_directory=spills, **settings)
        self.start, self.connect, self.folder = start, connect, folder
        self.workers = {node: connect(node) for node in self.cluster.nodes}
        first = self.workers[self.cluster.nodes[0]]
        self.publish(1)
        first.save(folder)
        self.publish(2)
        # The first value goes to the first of its keepers, and the longest value is the first.
        both = keepers(first.lookup("part-0")[1], self.cluster)
        self.writer, self.backup = sorted(both, key=lambda node: int(node.id[1:]))
        (self.third,) = set(self.cluster.nodes) - set(both)
        self.worker, self.pinned = self.workers[self.third], []

    def publish(self, day):
        for part, worker in zip(range(PARTS), itertools.cycle(self.workers.values())):
            worker.publish(f"part-{part}", (day, worker.put(field(day, part))))

    def stall(self):
        """The longest value is then on disk, and neither keeper has room to read it back."""
        with self.worker.put(bytes(40 * MB)) as ballast:
            for worker in self.workers[self.writer], self.workers[self.backup]:
                self.worker.send(worker, ballast)
                self.pinned += [worker.create(48 * MB, "u1"), worker.recv().body.fetch()]

    def go_on(self):
        self.pinned.clear()

    @contextlib.contextmanager
    def half_saved(self, by=None):
        self.stall()
        with started("save", self.folder, by or self.third) as saver:
            eventually(lambda: any(self.folder.glob("partial-*/*/*.npy")))
            yield saver

    def saved_day(self):
        """As a new cluster finds it, with every byte right."""
        worker = self.connect(self.start(2).nodes[0])
        parts = [worker.lookup(name) for name in worker.load(self.folder)]
        (day,) = {day for day, _ in parts}
        assert len(parts) == PARTS
        assert all(np.array_equal(it.fetch(), field(day, at)) for at, (_, it) in enumerate(parts))
        return day

    def entries(self):
        return sorted(set(os.listdir(self.folder)) - {"moorings.lock"})


@pytest.fixture
def scene(start, connect, tmp_path):
    return Scene(start, connect, tmp_path, tmp_path / "saves")


@contextlib.contextmanager
def started(verb, folder, node):
    words = [MOORINGS, verb, folder, "--node", node.address]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def succeeds(process):
    _, errors = process.communicate(timeout=120)
    assert process.returncode == 0, errors


def scribes(*nodes):
    found = []
    for child in (child for node in nodes for child in psutil.Process(node.pid).children()):
        with contextlib.suppress(psutil.NoSuchProcess):
            found += [child] if "scribe" in child.cmdline() else []
    return found


def test_a_save_that_is_killed_leaves_the_last_one_and_holds_nothing(scene):
    with scene.half_saved() as saver:
        saver.kill()
    eventually(lambda: not scribes(*scene.cluster.nodes))
    scene.go_on()
    assert len(scene.entries()) == 2 and scene.saved_day() == 1
    for name in scene.worker.save(scene.folder):
        scene.worker.unpublish(name)
    assert scene.entries() == ["save-000002"] and scene.saved_day() == 2
    await_empty(scene.worker)


def test_a_partial_save_is_refused_as_such(scene, tmp_path):
    scene.folder = tmp_path / "first"
    with scene.half_saved() as saver:
        saver.kill()
    with pytest.raises(moorings.NotFound, match="only a partial one"):
        scene.worker.load(scene.folder)
    with pytest.raises(moorings.Refused, match="manifest.json is missing"):
        scene.worker.load(scene.folder / scene.entries()[0])


def test_a_save_whose_own_host_dies_leaves_the_last_one(scene):
    with scene.half_saved() as saver:
        scene.third.kill()
        assert saver.wait(60) == 1
    assert scene.saved_day() == 1


def test_a_save_that_times_out_leaves_the_last_one_and_can_be_repeated(scene):
    scene.stall()
    with pytest.raises(moorings.Timeout):
        scene.worker.save(scene.folder, timeout=0.5)
    eventually(lambda: not scribes(*scene.cluster.nodes))
    scene.go_on()
    assert scene.saved_day() == 1
    scene.worker.save(scene.folder)
    assert scene.entries() == ["save-000002"] and scene.saved_day() == 2


@pytest.mark.parametrize("lost", ["scribe", "host"])
def test_the_other_hosts_finish_the_share_of_one_that_is_lost(scene, lost):
    with scene.half_saved() as saver:
        if lost == "scribe":
            scribes(scene.writer)[0].kill()
        else:
            scene.writer.kill()
        scene.go_on()
        if lost == "host":
            declare_dead(scene.writer.id, scene.third)
        succeeds(saver)
    assert (scene.folder / "save-000002" / scene.backup.id / "0.npy").exists()
    assert scene.saved_day() == 2


def test_a_save_goes_on_without_a_host_that_is_paused(scene):
    with paused(scene.writer.pid):
        scene.worker.save(scene.folder)
    assert scene.saved_day() == 2


def test_a_save_does_not_wait_for_the_scribe_of_a_host_that_has_left(start, connect, tmp_path):
    """Bug 5105."""
    cluster = start(3, memory="64MiB")
    worker, leaver = connect(cluster.nodes[0]), cluster.nodes[2]
    worker.publish("state", worker.put(b"tide"))
    os.unlink(leaver.address)  # So its scribe can't connect, and never greets.
    with ThreadPoolExecutor(1) as pool:
        save = pool.submit(worker.save, tmp_path / "save")
        with pytest.raises(TimeoutError):
            save.result(1)
        os.kill(leaver.pid, signal.SIGTERM)
        assert save.result(12) == ["state"]


def test_a_lost_value_fails_the_save_and_leaves_the_last_one(start, connect, tmp_path):
    kept, lost = start(2, copies=1).nodes
    worker, other, folder = connect(kept), connect(lost), tmp_path / "saves"
    worker.publish("state", 1)
    worker.save(folder)
    other.send(worker, other.put(noise(MB)))
    worker.publish("state", worker.put([worker.recv(timeout=30).body]))
    lost.kill()
    declare_dead(lost.id, kept)
    with pytest.raises(moorings.ValueLost):
        worker.save(folder)
    assert worker.load(folder) == ["state"] and worker.lookup("state") == 1


def test_a_save_holds_its_values_and_its_directory_while_workers_go_on(scene):
    with scene.half_saved() as saver:
        with pytest.raises(moorings.Refused, match="another save to .* is under way"):
            scene.worker.save(scene.folder)
        for part in range(PARTS):
            scene.worker.unpublish(f"part-{part}")
        await_stats(scene.worker, values=PARTS)
        scene.go_on()
        succeeds(saver)
    assert scene.saved_day() == 2
    await_empty(scene.worker)


def test_a_save_that_is_overtaken_where_locks_do_not_work_changes_nothing(scene):
    with scene.half_saved() as saver:
        with paused(saver.pid):
            scene.go_on()
            (scene.folder / "moorings.lock").unlink()
            scene.publish(3)
            scene.worker.save(scene.folder)
        assert saver.wait(60) == 1
    assert scene.saved_day() == 3


@isolated
def test_a_full_disk_leaves_the_last_save_and_gets_its_room_back(start, connect, tmp_path):
    (disk := tmp_path / "disk").mkdir()
    shell(f"mount -t tmpfs -o size=70M none {disk}")
    scene = Scene(start, connect, tmp_path, disk / "saves")
    with pytest.raises(moorings.NotSaved, match="No space left"):
        scene.worker.save(scene.folder)
    assert scene.saved_day() == 1
    eventually(lambda: psutil.disk_usage(str(disk)).used < 55 * MB)


@pytest.mark.slow
def test_a_table_in_doubt_fails_a_save_and_a_load(start, connect, tmp_path):
    keeper, *others = start(3, voters=5, copies=1).nodes
    worker, folder = connect(keeper), tmp_path / "saves"
    worker.publish("state", 1)
    worker.save(folder)
    worker.publish("state", 2)
    for node in others:
        node.kill()
    words = "recover", "--force", "--without", ",".join(node.id for node in others)
    eventually(lambda: command(*words, node=keeper, check=False).returncode == 0, 60)
    for call in worker.save, worker.load:
        with pytest.raises(moorings.Unavailable, match="in doubt"):
            call(folder)
    command("recover", "--accept", node=keeper)
    assert worker.lookup("state") == 2
    assert worker.load(folder) == ["state"] and worker.lookup("state") == 1


@contextlib.contextmanager
def half_loaded(scene):
    """A lease on one file keeps its scribe from opening it, until the block ends."""
    before = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with contextlib.ExitStack() as stack:
        stack.callback(signal.signal, signal.SIGIO, before)
        file = stack.enter_context(next(scene.folder.glob("*/*/0.npy")).open("rb+"))
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        loader = stack.enter_context(started("load", scene.folder, scene.last))
        eventually(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        yield loader, file.close


@pytest.mark.parametrize("fault", ["killed", "host lost", "overtaken by a save"])
def test_a_load_that_is_disturbed_publishes_all_or_none(scene, fault):
    first, _, scene.last = sorted(scene.cluster.nodes, key=lambda node: int(node.id[1:]))
    worker, day = scene.workers[scene.last], 2 if fault == "killed" else 1
    with half_loaded(scene) as (loader, go_on):
        if fault == "killed":
            loader.kill()
        elif fault == "host lost":
            first.kill()
            declare_dead(first.id, scene.last)
        else:
            worker.save(scene.folder)
        go_on()
        assert loader.wait(120) == (-9 if fault == "killed" else 0), loader.stderr.read()
    await_stats(worker, values=2 * PARTS)
    for part in range(PARTS):
        assert np.array_equal(worker.lookup(f"part-{part}")[1].fetch(), field(day, part))


@pytest.mark.slow
@pytest.mark.parametrize("verb", ["save", "load"])
def test_another_host_takes_the_share_of_one_that_hangs(start, connect, tmp_path, verb):
    """As on a mount that hangs, its scribe gets nowhere and is not expelled."""
    scene = Scene(start, connect, tmp_path, tmp_path / "saves", expel_after=600)
    first, _, scene.last = sorted(scene.cluster.nodes, key=lambda node: int(node.id[1:]))
    if verb == "save":
        with scene.half_saved() as saver, paused(scribes(scene.writer)[0].pid):
            scene.go_on()
            succeeds(saver)
        assert scene.saved_day() == 2
    else:
        with half_loaded(scene) as (loader, go_on), paused(scribes(first)[0].pid):
            go_on()
            succeeds(loader)
        assert np.array_equal(scene.worker.lookup("part-0")[1].fetch(), field(1, 0))


@pytest.mark.slow
def test_a_save_that_does_not_fit_is_not_published_in_part(scene, start, connect):
    worker = connect(start(2, memory="32MiB").nodes[0])
    with pytest.raises(moorings.StoreFull):
        worker.load(scene.folder)
    assert worker.published() == []
    await_empty(worker)


@contextlib.contextmanager
def meanwhile(*steps):
    """Each is called with 0, 1, 2 and so on, on a thread of its own."""
    over = threading.Event()

    def repeat(step):
        for count in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
            step(count)

    with ThreadPoolExecutor(len(steps)) as pool:
        running = [pool.submit(repeat, step) for step in steps]
        try:
            yield
        finally:
            over.set()
    for each in running:
        each.result()


def test_no_reader_sees_some_of_a_loads_names(a, b, tmp_path):
    # More than go in one batch of the log.
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda at: a.publish(str(at), at), range(600)))
        list(pool.map(a.unpublish, a.save(tmp_path / "saves")))
    counts = {0}
    with meanwhile(lambda _: counts.add(len(b.published()))):
        a.load(tmp_path / "saves")
        eventually(lambda: 600 in counts)
    assert counts == {0, 600}


def test_names_that_keep_being_replaced_are_saved_as_at_one_moment(
    start, connect, a, b, c, tmp_path
):
    def write_in_turn(worker):
        """At any moment, its 20 names have 20 numbers in a row."""

        def step(count):
            worker.publish(f"{worker.name}/{count % 20:02}", worker.put(np.full(999, count)))

        list(map(step, range(-20, 0)))
        return step

    with meanwhile(write_in_turn(a), write_in_turn(b)):
        for turn in range(5):
            c.save(tmp_path / f"saves-{turn}")
    reader = connect(start(2).nodes[0])
    for turn, prefix in itertools.product(range(5), "ab"):
        reader.load(tmp_path / f"saves-{turn}")
        counts = sorted(reader.lookup(name).fetch()[-1] for name in reader.published(prefix))
        assert counts == list(range(counts[0], counts[0] + 20))
