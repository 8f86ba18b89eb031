"""A registry that is restored, leaderless, full or dead."""

import contextlib
import json
import shutil
import signal
import time
import urllib.request

import pytest

import moorings
from faults import EXPELLED_BY_SECONDS, Etcd, Saved, Traffic, paused
from support import (
    MB,
    SETTLE_SECONDS,
    await_empty,
    eventually,
    noise,
)

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("loss", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_losing_etcds_leader_under_load_costs_nothing(start, connect, tmp_path, loss):
    with Etcd(tmp_path / "etcd", 3) as etcd:
        cluster = start(4, registry=etcd.url)
        with Traffic(cluster.nodes):
            eventually(etcd.leader).send_signal(loss)
            early = connect(cluster.nodes[0], "named-during-the-election")
            time.sleep(EXPELLED_BY_SECONDS + 5)
            connect(cluster.add_node()).send(early.name, "joined")
            assert early.recv(timeout=10).body == "joined"
        await_empty(early)
        assert (early.stats()["expelled"], len(early.stats()["hosts"])) == (0, 5)


def test_etcd_may_die_for_a_minute_and_come_back(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 3) as etcd:
        cluster = start(3, registry=etcd.url)
        a, b = connect(cluster.nodes[0], "a"), connect(cluster.nodes[2], "b")
        saved = Saved.put(a, MB).hand(a, b)
        etcd.kill()
        with Traffic(cluster.nodes):
            pass
        time.sleep(60)
        etcd.start()
        saved.check()
        a.send("b", "still here")
        assert b.recv(timeout=10).body == "still here"
        assert (b.stats()["expelled"], len(b.stats()["hosts"])) == (0, 3)


def test_ids_and_tickets_do_not_recur_on_a_restored_registry(start, connect, tmp_path):
    directory = tmp_path / "registry"
    cluster = start(2, registry=f"file://{directory}")
    with paused(*(node.pid for node in cluster.nodes)):
        shutil.copytree(directory, tmp_path / "copy")
    ids, tickets = [], []
    for _ in range(2):
        for node in cluster.nodes:
            node.restart()
        worker = connect(cluster.nodes[0])
        handle = worker.put(noise(MB), timeout=10)
        ids += [worker.id, handle.id]
        fresh = worker.dumps(handle)
        handle.drop()
        for ticket in tickets:
            with pytest.raises(moorings.Error):
                worker.loads(ticket, timeout=10).fetch(timeout=10)
            with contextlib.suppress(moorings.Error):
                worker.cancel(ticket, timeout=10)
            time.sleep(SETTLE_SECONDS)
            assert worker.loads(fresh, timeout=10).fetch(timeout=10).nbytes == MB
        tickets.append(fresh)
        for node in cluster.nodes:
            node.kill()
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "copy", directory)
    assert len(set(ids)) == len(ids), ids


def test_a_full_etcd_is_logged_once_and_so_is_its_recovery(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        node = start(2, registry=etcd.url).nodes[0]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def alarm(action):
            body = json.dumps({"action": action, "alarm": "NOSPACE"}).encode()
            direct.open(f"http://{etcd.clients[0]}/v3/maintenance/alarm", body, timeout=10).close()

        alarm("ACTIVATE")
        eventually(lambda: "space exceeded" in node.log.read_text())
        since = node.log.read_text()
        time.sleep(6)
        added = node.log.read_text().removeprefix(since)
        assert "trying again" not in added and "answers again" not in added
        alarm("DEACTIVATE")
        eventually(lambda: "answers again" in node.log.read_text().removeprefix(since))
        Saved.put(connect(node), MB).check()
