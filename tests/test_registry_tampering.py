"""Whoever can write to the registry may stall a cluster, and `moorings restore` brings it back."""

import base64
import contextlib
import json
import shutil
import subprocess
import time
import urllib.request
import uuid
from pathlib import Path

import pytest

import moorings
from faults import EXPELLED_BY_SECONDS, Etcd, Saved, Traffic, paused
from support import MB, MOORINGS, await_empty, command, eventually

pytestmark = pytest.mark.slow

EXPEL_AFTER_SECONDS = 6
# Every lease has run out by then, and a node that was taken for silent has been expelled.
STALL_SECONDS = EXPEL_AFTER_SECONDS + 2
SEAL_BYTES = 32
RUBBISH_BYTES = 128 * MB


class Intruder:
    """Reads and writes one prefix of etcd, and does not have the secret."""

    def __init__(self, etcd):
        self.etcd, self.prefix = etcd, f"/{uuid.uuid4().hex}/"
        self.url = f"etcd://{etcd}{self.prefix}"

    def call(self, verb, **fields):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        body = json.dumps(fields, default=lambda raw: base64.b64encode(raw).decode()).encode()
        with direct.open(f"http://{self.etcd}/v3/kv/{verb}", body, timeout=10) as reply:
            return json.load(reply)

    def everything(self):
        return {"key": self.prefix.encode(), "range_end": self.prefix.encode() + b"\xff"}

    def read(self):
        found = self.call("range", **self.everything()).get("kvs", [])
        pairs = (map(base64.b64decode, (pair["key"], pair.get("value", ""))) for pair in found)
        return {key.decode().removeprefix(self.prefix): value for key, value in pairs}

    def write(self, records):
        """All in one step. A record of None is deleted."""
        steps = [
            {"request_delete_range": {"key": (self.prefix + key).encode()}}
            if value is None
            else {"request_put": {"key": (self.prefix + key).encode(), "value": value}}
            for key, value in records.items()
        ]
        assert self.call("txn", success=steps)["succeeded"]

    def empty(self):
        self.call("deleterange", **self.everything())


class Scene:
    """Three hosts, each with a named worker that is the only holder of another host's value."""

    def __init__(self, cluster, connect):
        self.cluster, self.connect = cluster, connect
        self.workers = [
            connect(node, name) for node, name in zip(cluster.nodes, "abc", strict=True)
        ]
        self.saved = [
            Saved.put(self.workers[index - 1], MB).hand(self.workers[index - 1], worker)
            for index, worker in enumerate(self.workers)
        ]

    def await_logs(self, words, nodes=None):
        nodes = nodes or self.cluster.nodes
        eventually(lambda: all(words in node.log.read_text() for node in nodes))

    def restore(self, *flags, check=True):
        return command("restore", "--json", *flags, node=self.cluster.nodes[0], check=check)

    def check_whole(self):
        nodes, first = self.cluster.nodes, self.workers[0]
        for saved in self.saved:
            saved.check()
        stranger = self.connect(nodes[1])
        for worker in self.workers:
            stranger.send(worker.name, worker.name, timeout=10)
            assert worker.recv(timeout=10).body == worker.name
        with pytest.raises(moorings.Refused, match="belongs to"):
            self.connect(nodes[2], first.name)
        Saved.put(first, MB).hand(first, stranger).check()
        stats = first.stats()
        assert (set(stats["hosts"]), stats["expelled"]) == ({node.id for node in nodes}, 0)
        assert not any("was expelled" in node.log.read_text() for node in nodes)


@pytest.fixture
def intruder(etcd):
    return Intruder(etcd)


@pytest.fixture
def scene(start, connect, intruder):
    return Scene(start(3, registry=intruder.url, expel_after=EXPEL_AFTER_SECONDS), connect)


def with_another_address(records, nodes):
    """The view, with one node's port changed."""
    listen = nodes[1].listen.encode()
    other = listen[:-1] + (b"1" if listen.endswith(b"0") else b"0")
    assert listen in records["view"]
    return records["view"].replace(listen, other)


# For each: the records to write, given the present ones and older ones; and what every node logs.
DAMAGE = {
    "view-altered": (lambda now, old, nodes: {"view": with_another_address(now, nodes)}, "forged"),
    "view-unsealed": (lambda now, old, nodes: {"view": now["view"][:-SEAL_BYTES]}, "forged"),
    "view-replayed": (lambda now, old, nodes: {"view": old["view"]}, "view is gone, or older"),
    "view-deleted": (lambda now, old, nodes: {"view": None}, "view is gone, or older"),
    "expulsion-forged": (
        lambda now, old, nodes: {"leases/n2": b"\x01" + now["leases/n2"][-SEAL_BYTES:]},
        "forged",
    ),
    "lease-of-another-node": (lambda now, old, nodes: {"leases/n2": now["leases/n1"]}, "forged"),
    "lease-invented": (lambda now, old, nodes: {"leases/" + "x" * 300: b""}, "forged"),
    "lease-replayed": (lambda now, old, nodes: {"leases/n2": old["leases/n2"]}, "lease for n2"),
    "lease-deleted": (lambda now, old, nodes: {"leases/n2": None}, "lease for n2"),
    "all-replayed": (lambda now, old, nodes: dict.fromkeys(now) | old, "gone, or older"),
    "all-deleted": (lambda now, old, nodes: dict.fromkeys(now), "gone, or older"),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_tampering_only_stalls_a_cluster_until_it_is_restored(scene, intruder, damage):
    tamper, complaint = DAMAGE[damage]
    old = intruder.read()
    scene.cluster.add_node()
    time.sleep(1)
    intruder.write(tamper(intruder.read(), old, scene.cluster.nodes))
    scene.await_logs(complaint)
    damaged = intruder.read()
    time.sleep(STALL_SECONDS)
    assert intruder.read() == damaged and all(node.running for node in scene.cluster.nodes)
    with pytest.raises(moorings.Unavailable):
        scene.saved[0].check(timeout=1)
    scene.restore()
    scene.check_whole()


def test_a_stall_ends_by_itself_when_the_record_is_put_back(scene, intruder):
    view = intruder.read()["view"]
    intruder.write({"view": b"rubbish"})
    time.sleep(STALL_SECONDS)
    intruder.write({"view": view})
    scene.check_whole()


def test_traffic_outlasts_a_registry_that_is_emptied_again_and_again(scene, intruder):
    with Traffic(scene.cluster.nodes) as traffic:
        for seconds in (0, 0.1, 1, STALL_SECONDS):
            intruder.empty()
            time.sleep(seconds)
            scene.restore()
            traffic.await_progress()
    scene.check_whole()


def test_heaps_of_rubbish_do_not_use_up_a_nodes_memory(start, connect, tmp_path):
    """The kernel would kill the node, and its values with it."""

    def peak_bytes():
        status = Path(f"/proc/{scene.cluster.nodes[0].pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) << 10

    with Etcd(tmp_path / "etcd", 1) as etcd:
        intruder = Intruder(etcd.url.removeprefix("etcd://"))
        scene = Scene(start(3, registry=intruder.url), connect)
        before = peak_bytes()
        for number in range(RUBBISH_BYTES // MB):
            intruder.write({f"leases/rubbish{number}": bytes(MB)})
        time.sleep(3)
        assert peak_bytes() - before < RUBBISH_BYTES
        assert "delete everything under" in scene.restore(check=False).stderr
        intruder.empty()
        eventually(lambda: scene.restore(check=False).returncode == 0)
        scene.check_whole()


def test_restoring_a_sound_registry_changes_nothing(scene):
    with Traffic(scene.cluster.nodes):
        for _ in range(20):
            done = json.loads(scene.restore().stdout)
            assert (done["written"], done["removed"]) == (0, 0)
    scene.check_whole()


def test_a_name_cannot_be_pointed_at_another_worker(scene, intruder):
    (a, _, c), records = scene.workers, intruder.read()
    for forgery in (records["names/c"], c.id.encode() + records["names/b"][-SEAL_BYTES:]):
        intruder.write({"names/b": forgery})
        with pytest.raises(moorings.Unavailable):
            a.send("b", "for b alone", timeout=1)
    scene.await_logs('"names/b" is forged', scene.cluster.nodes[:1])
    assert json.loads(scene.restore().stdout)["removed"] == 1
    scene.check_whole()


@pytest.mark.parametrize("key", ["view", "leases/n2", "names/b"])
def test_records_of_an_earlier_cluster_with_the_same_secret_are_not_obeyed(
    start, connect, intruder, key
):
    """Its `b` had the id that `c` has now."""
    with start(3, registry=intruder.url) as earlier, connect(earlier.nodes[2], "b"):
        theirs = intruder.read()
    intruder.empty()
    scene = Scene(start(3, registry=intruder.url, expel_after=EXPEL_AFTER_SECONDS), connect)
    intruder.write({key: theirs[key]})
    if key == "names/b":
        with pytest.raises(moorings.Unavailable):
            scene.workers[0].send("b", "for b alone", timeout=1)
    scene.await_logs("forged" if key != "view" else "cluster", scene.cluster.nodes[:1])
    time.sleep(STALL_SECONDS)
    if key == "view":
        assert "now holds cluster" in scene.restore(check=False).stderr
        intruder.empty()
    scene.restore()
    scene.check_whole()


def test_a_node_does_not_join_by_records_copied_from_another_prefix(scene, intruder, start, etcd):
    elsewhere = Intruder(etcd)
    elsewhere.write(intruder.read())
    with pytest.raises(moorings.Refused, match="forged"):
        start(1, registry=elsewhere.url, expel_after=EXPEL_AFTER_SECONDS)


def test_two_views_of_one_number_stall_every_node_whatever_follows(scene, intruder):
    """The rival view is made by an honest node that joins a registry that was rolled back."""
    before = intruder.read()
    scene.cluster.add_node()
    time.sleep(1)
    with paused(*(node.pid for node in scene.cluster.nodes)):
        genuine = intruder.read()
        intruder.write({"view": before["view"], "leases/n4": None})
        words = {"registry": intruder.url, "expel_after": EXPEL_AFTER_SECONDS}
        with stray_node(scene.cluster, **words):
            rival = eventually(lambda: (v := intruder.read()["view"]) != before["view"] and v)
            with stray_node(scene.cluster, **words):
                eventually(lambda: intruder.read()["view"] != rival)
        later = intruder.read()["view"]
        intruder.write(genuine | {"view": rival})
    scene.await_logs("two different views")
    intruder.write({"view": later})
    time.sleep(STALL_SECONDS)
    assert intruder.read()["view"] == later
    scene.restore()
    scene.check_whole()


def test_a_node_that_slept_through_a_rollback_does_not_obey_the_other_history(scene, intruder):
    before = intruder.read()
    scene.cluster.add_node()
    time.sleep(1)
    with paused(*(node.pid for node in scene.cluster.nodes)):
        intruder.write({"view": before["view"], "leases/n4": None})
        words = {"registry": intruder.url, "expel_after": EXPEL_AFTER_SECONDS}
        with stray_node(scene.cluster, **words):
            eventually(lambda: "leases/n4" in intruder.read())
            with stray_node(scene.cluster, **words):
                eventually(lambda: "leases/n5" in intruder.read())
    scene.await_logs("rolled back and built on")
    time.sleep(STALL_SECONDS)
    assert "empty the registry" in scene.restore(check=False).stderr
    intruder.empty()
    scene.restore()
    scene.check_whole()


@contextlib.contextmanager
def stray_node(cluster, registry, expel_after):
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--registry={registry}"]
    words += [f"--expel-after={expel_after}", f"--socket={cluster.directory}/{uuid.uuid4().hex}"]
    with subprocess.Popen(words) as node:
        try:
            yield
        finally:
            node.kill()


def test_a_restore_waits_for_every_host_unless_told_that_one_is_gone(scene, intruder):
    gone = scene.cluster.nodes[2]
    intruder.empty()
    scene.await_logs("stalled")
    gone.kill()
    assert f"--without {gone.id}" in scene.restore(check=False).stderr
    assert not intruder.read()
    scene.restore("--without", gone.id)
    a = scene.workers[0]
    eventually(lambda: gone.id not in a.stats()["hosts"], EXPEL_AFTER_SECONDS / 2)
    for saved in scene.saved[:2]:
        saved.check()
        saved.handle.drop()
    await_empty(a)


@pytest.fixture(params=["file", "etcd"])
def swappable(request, tmp_path):
    """A registry's URL, its directory, and a context in which that directory may be changed."""
    directory = tmp_path / "registry"
    if request.param == "file":
        yield f"file://{directory}", directory, lambda nodes: paused(*(n.pid for n in nodes))
        return
    with Etcd(directory, 1) as etcd:

        @contextlib.contextmanager
        def stopped(_):
            etcd.kill()
            yield
            etcd.start()

        yield etcd.url, directory, stopped


@pytest.mark.parametrize("damage", ["emptied", "older-members", "older-leases"])
def test_a_registry_whose_disk_goes_back_is_not_believed_and_can_be_restored(
    swappable, start, connect, tmp_path, damage
):
    url, directory, stopped = swappable
    cluster = start(3, registry=url)
    with stopped(cluster.nodes):
        shutil.copytree(directory, tmp_path / "copy")
    if damage == "older-members":
        cluster.nodes[2].restart()
    scene = Scene(cluster, connect)
    time.sleep(10)
    with stopped(cluster.nodes):
        shutil.rmtree(directory)
        if damage == "emptied":
            directory.mkdir(0o700)
        else:
            (tmp_path / "copy").rename(directory)
    scene.await_logs("gone, or older")
    time.sleep(EXPELLED_BY_SECONDS)
    with pytest.raises(moorings.Unavailable):
        scene.saved[0].check(timeout=1)
    scene.restore()
    scene.check_whole()
