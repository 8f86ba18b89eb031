"""Clusters in a notebook: running a cell again stops those that it started, and no others."""

import os
import re

import numpy as np
import pytest

import moorings
from notebooks.kernel import cell as cell
from support import demand, is_gone, script


def pids_in(text):
    pids = [int(pid) for pid in re.findall(r"pid (\d+)", text)]
    assert len(pids) == 2, text
    return pids


def test_running_a_cell_again_stops_its_cluster_and_no_other(cell):
    source = """
        cluster = moorings.LocalCluster(2)
        worker = moorings.connect(cluster.nodes[0].address, name="me")
        cluster
    """
    other = pids_in(cell("other = moorings.LocalCluster(2); other", id="other"))
    for first, second in (
        [(source, "x"), (source.replace('"me"', '"I"'), "x")],
        [(source,), (source,)],
    ):
        before, after = pids_in(cell(*first)), pids_in(cell(*second))
        assert all(map(is_gone, before)) and not any(map(is_gone, after + other))
    cell("pair = [moorings.LocalCluster(1) for _ in range(2)]", id="pair")
    assert cell("all(each.nodes[0].running for each in pair)") == "True"


def test_an_older_cluster_stops_once_nothing_refers_to_it_or_its_nodes():
    program = """
        import gc, os, moorings

        gc.disable()
        start = lambda: moorings.LocalCluster(1, copies=1)
        address = start().nodes[0].address
        moorings.connect(address).put(b"the newest needs no reference")
        node = start().nodes[0]
        cluster = start()
        print(os.path.exists(address), node.running)
        pid, node = node.pid, None
        print(os.path.exists(f"/proc/{pid}"), cluster.nodes[0].running)
    """
    with script(program) as child:
        assert child.stdout.read().split() == ["False", "True", "False", "True"]


def test_clusters_workers_and_handles_say_what_they_are(cluster, a):
    for value, words in [
        (np.zeros((720, 1440), "f4"), "float32 array of shape (720, 1440), 4.1 MB"),
        (np.ma.masked_equal([1.0, 2.0], 1), "masked float64 array of shape (2,), 18 B"),
        (bytes(1500), "bytes, 1.5 kB"),
    ]:
        with a.put(value) as handle:
            assert repr(handle) == f"<Handle to {handle.id}: {words}>"
    assert ": object, " in repr(a.put({}))
    assert repr(a) == f"<Worker {a.id} (a) at {cluster.nodes[0].address}>"
    cluster.nodes[2].kill()
    first, _, last = repr(cluster).splitlines()[1:]
    assert all(str(part) in first for part in (a.address, cluster.nodes[0].pid))
    assert "stopped" in last
    cluster.close()
    assert repr(cluster) == "<LocalCluster of 3 hosts, stopped>"


def test_connecting_to_nothing_beside_a_local_cluster_says_to_name_its_node(
    cluster, monkeypatch, tmp_path
):
    monkeypatch.setenv("MOORINGS_NODE", str(tmp_path / "nothing"))
    with pytest.raises(moorings.Unavailable, match=r"cluster\.nodes\[0\]\.address") as raised:
        moorings.connect()
    assert "moorings up" not in str(raised.value)


# Running a cell again is quick, though it added hosts to its own cluster.

SESSION_WITH_ADDED_HOSTS = '''
import threading
from IPython.core.interactiveshell import InteractiveShell

CELL = """
import moorings
clusters = []
for _ in range(count):
    first = moorings.LocalCluster(1, memory="64MiB", copies=1)
    added = moorings.LocalCluster(
        1, memory="64MiB", copies=1, join=first.join, secret_file=first.secret_file
    )
    clusters += [first, added]
    with moorings.connect(added.nodes[0].address) as worker:
        worker.publish("sst", worker.put(bytes(100_000)))
"""
shell, stalled = InteractiveShell.instance(), threading.Event()
shell.push({"count": 4})
shell.run_cell(CELL, store_history=True).raise_error()
earlier = shell.user_ns["clusters"]

def give_up():
    stalled.set()
    for cluster in earlier:
        cluster.nodes[0].kill()

timer = threading.Timer(12, give_up)
timer.start()
shell.push({"count": 1})
shell.run_cell(CELL, store_history=True).raise_error()
timer.cancel()
for cluster in shell.user_ns["clusters"]:
    cluster.nodes[0].kill()
print("stalled" if stalled.is_set() else "quick")
'''


def test_running_a_cell_again_stops_its_added_hosts_at_once(tmp_path):
    with script(
        SESSION_WITH_ADDED_HOSTS, env=os.environ | {"IPYTHONDIR": str(tmp_path)}
    ) as session:
        said, _ = session.communicate(timeout=100)
    assert session.returncode == 0
    demand(said.strip() == "quick", said)


# An asyncio task that outlasts its cell belongs to no later cell.

SESSION_WITH_A_TASK = """
import asyncio
from IPython.core.interactiveshell import InteractiveShell
import moorings

shell, clusters = InteractiveShell.instance(), []

async def experiment():
    clusters.append(moorings.LocalCluster(2, memory="64MiB"))

for _ in range(2):
    shell.run_cell("progress = 1", store_history=True)
    # As in a kernel, the task runs on the main thread while no cell does.
    asyncio.run(experiment())
print([cluster.nodes[0].running for cluster in clusters])
for cluster in clusters:
    cluster.close()
"""


def test_a_tasks_cluster_does_not_belong_to_the_cell_that_ran_last(tmp_path):
    with script(SESSION_WITH_A_TASK, env=os.environ | {"IPYTHONDIR": str(tmp_path)}) as session:
        running, _ = session.communicate(timeout=100)
    assert session.returncode == 0
    demand(running.strip() == "[True, True]", running)


# Running a cell again stops only the clusters that it started itself.

SESSION_WITH_A_THREAD = """
from concurrent.futures import ThreadPoolExecutor
from IPython.core.interactiveshell import InteractiveShell
import moorings

shell, clusters = InteractiveShell.instance(), []
with ThreadPoolExecutor(1) as background:
    for _ in range(2):
        shell.run_cell("progress = 1", store_history=True)
        # No cell is running now.
        clusters.append(background.submit(moorings.LocalCluster, 2, memory="64MiB").result())
print([cluster.nodes[0].running for cluster in clusters])
for cluster in clusters:
    cluster.close()
"""


def test_a_threads_cluster_does_not_belong_to_the_cell_that_ran_last(tmp_path):
    with script(SESSION_WITH_A_THREAD, env=os.environ | {"IPYTHONDIR": str(tmp_path)}) as session:
        running, _ = session.communicate(timeout=100)
    assert session.returncode == 0
    demand(running.strip() == "[True, True]", running)
