"""LocalCluster and `moorings up` tell of their nodes' deaths, and leave nothing behind."""

import concurrent.futures
import contextlib
import json
import os
import resource
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
import pytest

import moorings
from moorings._launch import _cluster, _local_node
from moorings._launch._cluster import await_acquainted
from moorings._launch._local_node import Supervisor
from support import FOUND, MB, MOORINGS, arbiter_of, command, demand, eventually, is_gone, script


def await_nothing_left(pids, directory):
    """Shared memory is anonymous, so it ends with the last process that has it."""
    eventually(lambda: all(map(is_gone, pids)) and not os.path.exists(directory), 10)


def descendants(pid):
    return [process.pid for process in psutil.Process(pid).children(recursive=True)]


@pytest.mark.both_shapes
def test_a_cluster_starts_acquainted_and_stops_without_a_trace(voters):
    with moorings.LocalCluster(5, voters=voters) as cluster:
        assert cluster.secret_file.exists() and cluster.directory.stat().st_mode & 0o77 == 0
        assert len({node.host for node in cluster.nodes}) == 5
        for node in cluster.nodes:
            with moorings.connect(node.address) as worker:
                assert set(worker.stats()["hosts"]) == {node.id for node in cluster.nodes}
                voting = [cluster.arbiter] if cluster.arbiter else cluster.nodes
                assert sorted(worker.stats()["voters"]) == sorted(node.id for node in voting)
                assert worker.put(b"at once", timeout=5).fetch() == b"at once"
            for mapping in psutil.Process(node.pid).memory_maps():
                assert not mapping.path.startswith(("/dev/shm", "/SYSV"))
        os.kill(cluster.nodes[0].pid, signal.SIGSTOP)
    assert (
        all(is_gone(node.pid) for node in (*cluster.nodes, *voting))
        and not cluster.directory.exists()
    )


def test_a_start_does_not_wait_for_a_node_that_has_joined_and_ended(cluster):
    """Until the start is over, `moorings up` tells nobody of a death."""
    cluster.nodes[0].kill()
    await_acquainted(cluster.nodes, deadline=time.monotonic() + 5)


@pytest.mark.both_shapes
def test_a_node_restarts_at_its_address_as_a_new_member(cluster, connect, b):
    node = cluster.nodes[0]
    address, pid, member = node.address, node.pid, node.id
    node.kill()
    assert is_gone(pid) and not node.running
    node.kill()
    node.restart(repaired=False)
    assert node.running and node.address == address and node.pid != pid and node.id != member
    worker = connect(node)
    worker.send("b", worker.put(b"back", timeout=20))
    assert b.recv(timeout=10).body.fetch() == b"back"


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_up_prints_its_nodes_and_stops_them_all(stop):
    with subprocess.Popen([MOORINGS, "up", "--hosts", "2", "--json"], stdout=subprocess.PIPE) as up:
        try:
            nodes = json.loads(up.stdout.readline())["nodes"]
            processes = descendants(up.pid)
            assert len(nodes) == 2 and {node["pid"] for node in nodes} <= set(processes)
            with moorings.connect(nodes[1]["address"]) as worker:
                assert worker.put(b"up").fetch() == b"up"
        finally:
            up.send_signal(stop)
        assert up.wait(10) == (-stop if stop == signal.SIGKILL else 0)
    await_nothing_left(processes, Path(nodes[0]["address"]).parent)


def test_up_ends_when_its_arbiter_and_every_host_have():
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([MOORINGS, "up", "--json"], text=True, **pipes) as up:
        try:
            nodes = json.loads(up.stdout.readline())["nodes"]
            processes = descendants(up.pid)
            for pid in arbiter_of(up).pid, *(node["pid"] for node in nodes):
                os.kill(pid, signal.SIGKILL)
            assert up.wait(10) == 1 and "nothing is left" in up.stderr.read()
        finally:
            up.kill()
    await_nothing_left(processes, Path(nodes[0]["address"]).parent)


@pytest.mark.both_shapes
def test_a_second_launcher_adds_hosts_to_a_cluster_and_takes_them_away(cluster, a):
    with moorings.LocalCluster(2, join=cluster.join, secret_file=cluster.secret_file) as more:
        assert more.arbiter is None
        eventually(lambda: len(a.stats()["hosts"]) == 5)
        with moorings.connect(more.nodes[1].address) as worker:
            worker.send("a", "aboard")
            assert a.recv(timeout=10).body == "aboard"
    eventually(lambda: len(a.stats()["hosts"]) == 3)
    a.publish("after", 1, timeout=10)


@pytest.mark.parametrize("words", [["up"], ["run", "true"]])
def test_a_registry_is_refused_with_the_upgrade_step(words):
    done = command(words[0], "--registry", "etcd://127.0.0.1:1", *words[1:], check=False)
    assert done.returncode == 2 and "--join" in done.stderr
    with pytest.raises(moorings.Refused, match="join="):
        moorings.LocalCluster(registry="etcd://127.0.0.1:1")


def test_a_killed_launcher_leaves_nothing_despite_its_forks_and_a_stopped_node():
    program = """
        import os, signal, sys, time, moorings
        with moorings.LocalCluster(3) as cluster:
            if os.fork() == 0:
                sys.exit()
            os.wait()
            time.sleep(0.5)
            with moorings.connect(cluster.nodes[0].address) as worker:
                worker.put(b"the child's exit stopped nothing", timeout=5)
            os.kill(cluster.nodes[1].pid, signal.SIGSTOP)
            if lingering := os.fork():
                print(cluster.directory, lingering)
            time.sleep(60)
    """
    with script(program) as launcher:
        directory, lingering = launcher.stdout.readline().split()
        processes = set(descendants(launcher.pid)) - {int(lingering)}
        try:
            launcher.kill()
            assert len(processes) == 8, (
                "the supervisor, the arbiter, three nodes with their janitors"
            )
            await_nothing_left(processes, directory)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(lingering), signal.SIGKILL)


def test_by_default_the_hosts_share_what_one_would_have(start, connect):
    one, four = (connect(start(hosts).nodes[0]).stats()["memory_bytes"] for hosts in (1, 4))
    assert one - 4 * MB < four <= one <= psutil.virtual_memory().total / 2


def test_a_node_that_is_run_by_hand_outlasts_a_batch_systems_warning(tmp_path):
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", "--no-backups", "--memory=64MiB"]
    words += [*FOUND, f"--socket={tmp_path}/socket"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as node:
        try:
            node.stdout.readline()
            node.send_signal(signal.SIGUSR1)
            node.send_signal(signal.SIGUSR2)
            with moorings.connect(tmp_path / "socket") as worker:
                assert worker.put(b"still here").fetch() == b"still here"
        finally:
            node.kill()


# A local cluster starts in Python's temporary directory, whichever variable names it.
@pytest.mark.parametrize("variable", ["TMPDIR", "TEMP", "TMP"])
def test_a_cluster_starts_in_a_temporary_directory_that_is_not_sticky(monkeypatch, variable):
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)
        for name in "TMPDIR", "TEMP", "TMP":
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv(variable, folder)
        monkeypatch.setattr(tempfile, "tempdir", None)
        try:
            moorings.LocalCluster(2, memory="16MiB").close()
        except moorings.Error as error:
            demand("anyone can move" not in str(error), str(error))
            raise


# Hosts that are added by a program which blocks signals, as one that uses `sigwait` must.

SERVICE = """
    import signal, sys, moorings
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with moorings.LocalCluster(1, join=sys.argv[1], secret_file=sys.argv[2]) as added:
        print(added.nodes[0].pid)
        signal.sigwait([signal.SIGTERM])
"""


def test_added_hosts_close_though_their_program_blocks_sigterm(cluster):
    with script(SERVICE, cluster.join, cluster.secret_file) as service:
        added = psutil.Process(int(service.stdout.readline()))
        try:
            service.terminate()
            assert service.wait(10) == 0
        finally:
            if not is_gone(added.pid):
                added.kill()


# Nodes of `moorings up --join` that die.


def test_up_join_tells_of_its_last_nodes_death(start, connect):
    cluster = start(1, memory="64MiB", expel_after=3)
    words = [MOORINGS, "up", "--json", "--hosts=1", "--memory=64MiB", f"--join={cluster.join}"]
    words += [f"--secret-file={cluster.secret_file}", "--expel-after=3"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            (added,) = json.loads(up.stdout.readline())["nodes"]
            (worker := connect(cluster.nodes[0])).publish("day", 1)
            os.kill(added["pid"], signal.SIGKILL)
            eventually(lambda: added["node"] not in worker.stats()["hosts"])
            time.sleep(6)
            demand(not (absent := worker.stats()["absent"]), absent)
            assert worker.lookup("day") == 1
        finally:
            up.kill()


@pytest.mark.parametrize("voters, hosts", [(None, 2), (5, 1)], ids=["two at once", "a voter"])
def test_up_join_leaves_no_node_behind_once_it_has_told(start, connect, voters, hosts):
    def has_nodes():
        return bool(supervisor.children())

    cluster = start(1, memory="64MiB", voters=voters)
    words = [MOORINGS, "up", "--json", f"--hosts={hosts}", "--memory=64MiB"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            added = json.loads(up.stdout.readline())["nodes"]
            (supervisor,) = psutil.Process(up.pid).children()
            (worker := connect(cluster.nodes[0])).publish("sst", worker.put(bytes(1 << 20)))
            for node in added:
                os.kill(node["pid"], signal.SIGKILL)
            eventually(lambda: len(worker.stats()["hosts"]) == 1 and not has_nodes(), 25)
            assert not worker.stats()["absent"]
            assert worker.lookup("sst").fetch() == bytes(1 << 20)
            up.terminate()
            assert up.wait(30) == 0
        finally:
            up.kill()


# SIGQUIT to `moorings up --join`.
def test_sigquit_of_up_join_ends_its_nodes_at_once(start, connect):
    cluster = start(1, memory="64MiB")
    words = [MOORINGS, "up", "--json", "--hosts=1", "--memory=64MiB", f"--join={cluster.join}"]
    words.append(f"--secret-file={cluster.secret_file}")
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            resource.prlimit(up.pid, resource.RLIMIT_CORE, (0, 0))
            added = psutil.Process(json.loads(up.stdout.readline())["nodes"][0]["pid"])
            (worker := connect(cluster.nodes[0])).publish("sst", worker.put(bytes(100_000)))
            os.kill(cluster.nodes[0].pid, signal.SIGQUIT)
        finally:
            up.send_signal(signal.SIGQUIT)
    psutil.wait_procs([added], timeout=8)
    if runs_on := not is_gone(added.pid):
        added.kill()
    demand(not runs_on, "its node runs on, and would take restarted ones into the old cluster")


# The node by which `up` proves another dead must leave, however late it joins.
def test_a_successor_that_could_not_join_in_time_does_not_stay(start, monkeypatch):
    cluster, said = start(1, memory="32MiB"), []
    joining = {"join": cluster.join, "secret_file": cluster.secret_file}
    with (
        moorings.LocalCluster(1, memory="32MiB", **joining) as added,
        _cluster.announcing_deaths(added, said.append),
    ):
        monkeypatch.setattr(_local_node, "START_SECONDS", 1)
        os.kill(cluster.arbiter.pid, signal.SIGSTOP)
        try:
            os.kill(added.nodes[0].pid, signal.SIGKILL)
            eventually(lambda: said, 20)
            time.sleep(3)
        finally:
            os.kill(cluster.arbiter.pid, signal.SIGCONT)
        deadline = time.monotonic() + 8
        while added.nodes[0].running and time.monotonic() < deadline:
            time.sleep(0.1)
        demand(not added.nodes[0].running, "the successor still runs, and nobody watches it")


# Up tells of each death though its log is full.


def scene(control=False):
    words = [MOORINGS, "up", "--json", "--hosts=3", "--memory=32MiB"]
    with (
        open("/dev/null" if control else "/dev/full", "w") as log,
        subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log) as up,
    ):
        try:
            first, *others = json.loads(up.stdout.readline())["nodes"]
            for node in others:
                with (
                    moorings.connect(first["address"]) as watcher,
                    moorings.connect(node["address"]) as doomed,
                ):
                    gone = watcher.watch(doomed.id)
                    os.kill(node["pid"], signal.SIGKILL)
                    if not concurrent.futures.wait([gone], 8).done:
                        return f"after 8 s the cluster has not been told that {node['node']} died"
        finally:
            up.terminate()
    return None


def test_up_tells_of_each_death_though_its_log_is_full():

    wrong = scene()
    demand(not wrong, wrong)


def test_the_supervisor_outlasts_a_storm_of_ended_children():
    """Each end is a SIGCHLD. Its nodes here are only `cat`, since a thousand would not fit."""
    supervisor = Supervisor()
    with open(os.devnull, "w") as nowhere:
        for _ in range(300):
            supervisor.order({"start": ["cat"]}, nowhere.fileno(), nowhere.fileno())
    process = psutil.Process(supervisor._process.pid)
    try:
        eventually(lambda: len(process.children()) == 300, 60)
        for _ in range(200_000):
            os.kill(process.pid, signal.SIGCHLD)
        for child in process.children()[1:]:
            child.kill()
        eventually(lambda: len(process.children()) == 1, 60)
        process.terminate()
        assert supervisor._process.wait(60) == 0
    finally:
        supervisor._process.kill()
