"""Founding and joining a cluster by hand, and never the wrong one."""

import contextlib
import fcntl
import json
import os
import resource
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

import moorings
from support import MB, MOORINGS, WrongAnswer, command, demand, eventually, free_port
from support.faults import Estate, Saved, leader, paused


class Node:
    def __init__(self, directory, listen, *flags):
        self.listen, self.address = listen, f"{directory}/{listen}.sock"
        self.log = directory / f"{listen}.log"
        words = [MOORINGS, "node", f"--listen={listen}", f"--socket={self.address}", *flags]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log)
        self.pid = self.process.pid

    def is_ready_within(self, seconds):
        if not select.select([self.process.stdout], [], [], seconds)[0]:
            return False
        assert (line := self.process.stdout.readline()), self.log.read_text()
        self.id = json.loads(line)["node"]
        return True

    def await_socket(self):
        eventually(lambda: "--join" in command("status", node=self, check=False).stderr)
        return self

    def kill(self):
        with self.process:
            self.process.kill()


@pytest.fixture
def launch(tmp_path):
    with contextlib.ExitStack() as stack:

        def launch(listen, join, *flags):
            node = Node(tmp_path, listen, f"--join={','.join(join)}", *flags)
            stack.callback(node.kill)
            return node

        yield launch
    for log in tmp_path.glob("*.log"):
        print(f"--- {log.name}\n{log.read_text()[-1500:]}")
        assert "panicked" not in log.read_text()


def addresses(count):
    return [f"127.0.0.1:{free_port()}" for _ in range(count)]


def status(node):
    return json.loads(command("status", "--json", node=node).stdout)


def refusal(*words, node=None):
    done = command(*words, node=node, check=False)
    assert done.returncode != 0 and not done.stdout
    return done.stderr


def found(launch, count, *flags):
    join = addresses(count)
    nodes = [launch(address, join, *flags).await_socket() for address in join]
    command("init", node=nodes[0])
    assert all(node.is_ready_within(20) for node in nodes)
    eventually(lambda: all(len(status(node)["voters"]) == min(count, 5) for node in nodes))
    return nodes


@pytest.mark.slow
def test_nodes_wait_for_init_and_a_second_init_changes_nothing(launch):
    join = addresses(3)
    nodes = [launch(address, join).await_socket() for address in join]
    assert not nodes[0].is_ready_within(2)
    assert "run `moorings init`" in refusal("status", node=nodes[0])
    eventually(lambda: "run `moorings init`" in nodes[0].log.read_text())
    assert join[0] in refusal("init", node=nodes[1])
    cluster = json.loads(command("init", "--json", node=nodes[0]).stdout)["cluster"]
    assert all(node.is_ready_within(20) for node in nodes)
    with moorings.connect(nodes[2].address) as worker:
        saved = Saved.put(worker, MB)
        for node in nodes:
            assert "in a cluster already" in refusal("init", node=node)
        saved.check()
        stats = worker.stats()
    ids = {node.id for node in nodes}
    assert stats["cluster"] == cluster and set(stats["hosts"]) == set(stats["voters"]) == ids
    assert stats["leader"] in ids and set(stats["join"]) == set(join)


@pytest.mark.slow
def test_init_is_refused_until_every_join_address_answers(launch):
    join = addresses(2)
    first = launch(join[0], join).await_socket()
    assert f"no answer from {join[1]}" in refusal("init", node=first)
    assert not first.is_ready_within(1)
    assert f"no node answers at {join[1]}" in first.log.read_text()
    second = launch(join[1], join).await_socket()
    command("init", node=first)
    assert first.is_ready_within(20) and second.is_ready_within(20)


@pytest.mark.slow
def test_init_is_refused_while_the_nodes_differ_in_their_settings(launch):
    join = addresses(2)
    nodes = [launch(join[0], join), launch(join[1], join, "--copies=3")]
    assert "--copies" in refusal("init", node=[node.await_socket() for node in nodes][0])
    assert not any(node.is_ready_within(1) for node in nodes)


@pytest.mark.slow
def test_init_on_a_founder_that_has_restarted_founds_no_second_cluster(launch):
    first, *others = found(launch, 3)
    cluster = status(first)["cluster"]
    first.kill()
    with paused(*(node.pid for node in others)):
        first = launch(first.listen, [node.listen for node in (first, *others)]).await_socket()
        assert "no answer from" in refusal("init", node=first)
    assert first.is_ready_within(20) and status(first)["cluster"] == cluster


@pytest.mark.slow
@pytest.mark.parametrize("kind", [[], ["--arbiter"]], ids=["node", "arbiter"])
@pytest.mark.parametrize(
    "flag", ["--secret-file", "--expel-after=20", "--copies=3", "--encrypt-values"]
)
def test_a_join_with_another_secret_or_setting_is_refused_and_changes_nothing(
    start, tmp_path, kind, flag
):
    def standing():
        now = status(cluster.nodes[0])
        return [list(now[key]) for key in ("hosts", "absent", "voters", "arbiters")]

    cluster = start(2, voters=5)
    before, flags = standing(), [flag, f"--secret-file={cluster.secret_file}"]
    if flag == "--secret-file":
        (tmp_path / "secret").touch(0o600)
        (tmp_path / "secret").write_text("another secret altogether")
        flags = [flag, tmp_path / "secret"]
    words = ["node", "--listen=127.0.0.1:0", f"--join={cluster.join}", f"--socket={tmp_path}/s"]
    last_words = refusal(*words, *kind, *flags).splitlines()[-1]
    assert flag.partition("=")[0] in last_words and "every node" in last_words
    time.sleep(1)
    assert standing() == before


@pytest.mark.slow
def test_a_wrong_secret_is_refused_when_the_node_is_in_its_join_list_by_name(launch, tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("another secret altogether")
    [member], [own] = found(launch, 1), addresses(1)
    join = [address.replace("127.0.0.1", "localhost") for address in (member.listen, own)]
    node = launch(own, join, f"--secret-file={tmp_path}/secret")
    assert node.process.wait(10) != 0
    assert "--secret-file" in node.log.read_text().splitlines()[-1]


@pytest.mark.slow
def test_one_seed_with_a_wrong_secret_does_not_keep_a_node_from_joining(launch, tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("another secret altogether")
    members = [node.listen for node in found(launch, 2)]
    odd, own = addresses(2)
    launch(odd, [odd], f"--secret-file={tmp_path}/secret").await_socket()
    assert launch(own, [odd, *members]).is_ready_within(20)


@pytest.mark.slow
@pytest.mark.parametrize(
    "words",
    [
        ["node", "--listen=127.0.0.1:0", "--registry", "etcd://127.0.0.1:1/ocean"],
        ["node", "--listen=127.0.0.1:0", "--registry=x", "--etcd-ca=a", "--etcd-key", "k"],
        ["node", "--listen=127.0.0.1:0", "--join=127.0.0.1:1", "--etcd-cert=c"],
        ["restore"],
        ["restore", "--without", "n1"],
    ],
)
def test_what_was_for_the_registry_fails_and_names_what_replaced_it(words):
    advice = refusal(*words)
    assert "--join" in advice and "moorings recover" in advice


@pytest.mark.slow
@pytest.mark.parametrize("flags", [[], ["--join=node1"], ["--join=etcd://node1:2379"]])
def test_a_missing_or_mistaken_join_is_explained(flags):
    assert "--join" in refusal("node", "--listen=127.0.0.1:0", *flags)


@pytest.mark.slow
def test_an_arbiter_answers_commands_and_takes_no_workers(cluster, a):
    arbiter, handle = cluster.arbiter, a.put(bytes(MB))
    seen = status(arbiter)
    assert (seen["voters"], seen["leader"]) == ([arbiter.id], arbiter.id)
    assert seen["join"] == [arbiter.listen] and seen["arbiters"] == {arbiter.id: arbiter.listen}
    assert seen["values"] == 1 and set(seen["hosts"]) == {node.id for node in cluster.nodes}
    assert f"leader {arbiter.id}; --join {arbiter.listen}" in command("status", node=arbiter).stdout
    assert handle.id in command("ls", node=arbiter).stdout
    assert a.id in command("workers", node=arbiter).stdout
    assert "arbiter" in refusal("drain", node=arbiter)
    with pytest.raises(moorings.Refused, match="arbiter"):
        moorings.connect(arbiter.address)


@pytest.mark.slow
def test_status_warns_when_one_rack_can_stop_the_log(start):
    cluster = start(3, voters=5, rack="r1")
    assert (
        "the loss of rack r1 would stop the log" in command("status", node=cluster.nodes[0]).stdout
    )
    for rack in ("r2", "r2", "r3"):
        cluster.add_node(rack=rack)
    eventually(lambda: "rack" not in (status(cluster.nodes[0])["log_stops_without"] or ""))


@pytest.mark.slow
def test_hosts_that_stop_one_after_another_leave_the_last_with_a_leader(launch):
    *leaving, last = found(launch, 3, "--copies=1")
    for node in leaving:
        node.process.terminate()
        assert node.process.wait(10) == 0
    with moorings.connect(last.address, name="last", timeout=5) as worker:
        stats = worker.stats()
    assert stats["voters"] == list(stats["hosts"]) == [last.id] and stats["leader"] == last.id


@pytest.mark.slow
def test_arbiters_that_are_killed_and_restarted_in_turn_keep_the_log(launch):
    join = addresses(3)
    arbiters = [launch(address, join, "--arbiter").await_socket() for address in join]
    command("init", "--voters=3", node=arbiters[0])
    assert all(arbiter.is_ready_within(20) for arbiter in arbiters)
    for place in (1, 2, 0, 1):
        arbiters[place].kill()
        arbiters[place] = arbiter = launch(join[place], join, "--arbiter")
        assert arbiter.is_ready_within(20)
    assert set(status(arbiter)["voters"]) == {it.id for it in arbiters}


@pytest.mark.slow
@pytest.mark.parametrize("how", ["SIGTERM", "SIGKILL"])
@pytest.mark.parametrize("count", [2, 5])
def test_restarts_in_turn_lose_nothing_if_each_waits_for_the_ready_line(launch, count, how):
    nodes = found(launch, count)
    join = [node.listen for node in nodes]
    estate = Estate(nodes)
    for place, node in enumerate(nodes):
        node.process.send_signal(getattr(signal, how))
        assert node.process.wait(10) == (0 if how == "SIGTERM" else -9)
        nodes[place] = launch(node.listen, join)
        assert nodes[place].is_ready_within(20)
    estate.check(nodes[0])


@pytest.mark.slow
@pytest.mark.parametrize("count", [2, 5])
def test_orderly_restarts_lose_nothing_though_none_waits_for_the_ready_line(launch, count):
    nodes = found(launch, count)
    join = [node.listen for node in nodes]
    estate = Estate(nodes)
    for place, node in enumerate(nodes):
        node.process.terminate()
        assert node.process.wait(70) == 0
        nodes[place] = launch(node.listen, join)
    assert nodes[0].is_ready_within(60)
    estate.check(nodes[0])


@pytest.mark.slow
def test_voters_that_stop_together_hand_everything_to_the_one_that_stays(launch):
    *leaving, last = found(launch, 4)
    estate = Estate(leaving)
    for node in leaving:
        node.process.terminate()
    assert [node.process.wait(70) for node in leaving] == [0, 0, 0]
    estate.check(last)


@pytest.mark.slow
def test_the_last_host_waits_for_another_to_join(launch):
    first, last = found(launch, 2)
    estate = Estate([first, last])
    first.process.terminate()
    assert first.process.wait(10) == 0
    last.process.terminate()
    eventually(lambda: "It stops once other hosts have them" in last.log.read_text())
    first = launch(first.listen, [first.listen, last.listen])
    assert last.process.wait(70) == 0
    estate.check(first)


@pytest.mark.slow
def test_a_handover_that_is_given_up_says_so_and_fails(launch):
    [node] = found(launch, 1, "--copies=1")
    Estate([node], count=1)
    node.process.terminate()
    eventually(lambda: "SIGQUIT" in node.log.read_text())
    node.process.send_signal(signal.SIGQUIT)
    assert node.process.wait(10) == 1
    assert "last copies" in node.log.read_text().splitlines()[-1]


@pytest.mark.slow
def test_sigquit_stops_a_whole_cluster_with_no_handover(launch):
    nodes = found(launch, 3)
    Estate(nodes, count=3)
    for node in nodes:
        node.process.send_signal(signal.SIGQUIT)
    assert [node.process.wait(10) for node in nodes] == [0, 0, 0]


@pytest.mark.slow
def test_what_only_its_own_workers_hold_does_not_hold_up_a_stop(launch):
    [node] = found(launch, 1, "--copies=1")
    with moorings.connect(node.address) as worker:
        handle = worker.put(bytes(MB))
        node.process.terminate()
        assert node.process.wait(10) == 0
        with pytest.raises(moorings.Expelled):
            handle.fetch()


@pytest.mark.slow
def test_a_successor_on_another_port_waits_for_the_repairs_too(launch):
    nodes = found(launch, 3)
    estate = Estate(nodes)
    for place, node in enumerate(nodes):
        node.kill()
        nodes[place] = launch(*addresses(1), [it.listen for it in nodes])
        assert nodes[place].is_ready_within(60)
    estate.check(nodes[0])


@pytest.mark.slow
def test_a_drained_host_has_no_vote(start):
    cluster = start(4, voters=5)
    drained = leader(cluster)
    command("drain", node=drained)
    assert drained.id not in status(drained)["voters"]


@pytest.mark.slow
def test_calls_without_a_lease_sleep_and_then_name_the_missing_voters(start, connect):
    cluster = start(2, expel_after=3)
    worker, arbiter = connect(cluster.nodes[0]), cluster.arbiter
    saved = Saved.put(worker, MB)
    with paused(arbiter.pid):
        time.sleep(4)
        sleeps = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        with pytest.raises(moorings.Unavailable, match=f"voters {arbiter.id} .{arbiter.listen}"):
            saved.check(timeout=2)
        assert resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - sleeps < 50
        seen = status(cluster.nodes[0])
        assert seen["leader"] is None and seen["missing_voters"] == [arbiter.id]
    saved.check()


@pytest.mark.slow
def test_recover_is_refused_unless_it_is_needed_and_told_of_every_silent_node(start, connect):
    cluster = start(5, voters=5, expel_after=120)
    (here, other), gone = cluster.nodes[:2], cluster.nodes[2:]
    worker = connect(here)
    worker.publish("checkpoint", "day 7")
    assert "nothing to recover" in refusal("recover", node=here)
    for node in gone:
        node.kill()
    eventually(lambda: status(here)["leader"] is None)
    ids = [node.id for node in gone]
    assert ids[2] in refusal("recover", "--without", ",".join(ids[:2]), node=here)
    assert f"{other.id} answers" in refusal(
        "recover", "--without", ",".join([*ids, other.id]), node=here
    )
    assert status(here)["leader"] is None and not status(here)["in_doubt"]

    named = ",".join([*ids[:2], gone[2].listen])
    assert "--force" in refusal("recover", "--without", named, node=here)
    assert "--accept" in command("recover", "--force", "--without", named, node=here).stdout
    connect(other, "names work again")
    assert "--accept" in command("status", node=other).stdout
    with pytest.raises(moorings.Unavailable):
        worker.published(timeout=2)
    command("recover", "--accept", node=other)
    assert worker.published() == ["checkpoint"] and not status(here)["in_doubt"]


@pytest.mark.slow
@pytest.mark.parametrize("victim", [0, 1])
def test_one_of_two_hosts_goes_on_once_the_other_is_said_to_be_dead(start, connect, victim):
    cluster = start(2, voters=5, expel_after=120)
    dead, survivor = cluster.nodes[victim], cluster.nodes[1 - victim]
    worker = connect(survivor)
    worker.publish("checkpoint", "day 7")
    dead.kill()
    assert "moorings recover" in refusal("expel", dead.id, "--dead", node=survivor)
    assert (
        "--accept" not in command("recover", "--force", "--without", dead.id, node=survivor).stdout
    )
    command("expel", dead.id, "--dead", node=survivor)
    assert worker.lookup("checkpoint") == "day 7" and worker.stats()["voters"] == [survivor.id]


# An `init` at the join address of a cluster that is only out of reach.


def test_a_restart_undoes_a_mistaken_init(tmp_path):
    port = free_port()

    def launch(name):
        address, listen = f"{tmp_path}/{name}", f"127.0.0.1:{port if name == 'seed' else 0}"
        words = [MOORINGS, "node", f"--listen={listen}", f"--join=127.0.0.1:{port}"]
        words += [f"--socket={address}", "--memory=32MiB"]
        process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return SimpleNamespace(address=address, process=process)

    def found(*nodes):
        eventually(lambda: command("init", node=nodes[0], check=False).returncode == 0)
        assert all(node.process.stdout.readline() for node in nodes)

    def restart(seed):
        seed.process.kill()
        seed.process.wait()
        return launch("seed")

    with contextlib.ExitStack() as stack:
        seed, *others = map(launch, ["seed", "a", "b"])
        found(seed, *others)
        with paused(*(node.process.pid for node in others)):
            found(seed := restart(seed))
        time.sleep(3)
        output = restart(seed).process.stdout
        demand(select.select([output], [], [], 8)[0], "the restarted node did not join")


def test_a_members_address_undoes_a_mistaken_init_beside_one_voter(tmp_path):
    seed, member = (f"127.0.0.1:{free_port()}" for _ in range(2))

    def launch(listen, join):
        address = f"{tmp_path}/{listen[-5:]}"
        words = [MOORINGS, "node", f"--listen={listen}", f"--join={join}"]
        words += [f"--socket={address}", "--memory=32MiB"]
        process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return SimpleNamespace(address=address, process=process)

    def restart(node, join):
        node.process.kill()
        node.process.wait()
        return launch(seed, join)

    with contextlib.ExitStack() as stack:
        node, other = launch(seed, seed), launch(member, seed)
        eventually(lambda: command("init", node=node, check=False).returncode == 0)
        assert node.process.stdout.readline() and other.process.stdout.readline()
        with moorings.connect(other.address) as worker:
            worker.publish("day", 40)
        node.process.terminate()
        node.process.wait()
        with paused(other.process.pid):
            node = restart(node, seed)
            eventually(lambda: command("init", node=node, check=False).returncode == 0)
        time.sleep(3)
        node = restart(node, member)
        assert select.select([node.process.stdout], [], [], 20)[0]
        with moorings.connect(node.address) as worker:
            assert worker.lookup("day") == 40


# An earlier cluster captures nobody after a later one is stopped.


def scene(control=False):
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]

    def launch(name):
        words = [MOORINGS, "node", f"--listen=127.0.0.1:{port if name == 'seed' else 0}"]
        words += [
            f"--join=127.0.0.1:{port}",
            f"--socket={folder}/{name}",
            "--memory=32MiB",
            f"--state-directory={folder}/state",
            f"--secret-file={secret}",
        ]
        node = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(node.kill)
        return node

    def found(day, *names):
        nodes = [launch(name) for name in ("seed", *names)]
        deadline = time.monotonic() + 20
        while subprocess.run(
            [MOORINGS, "init", f"--node={folder}/seed"], capture_output=True
        ).returncode:
            assert time.monotonic() < deadline
        assert all(node.stdout.readline() for node in nodes)
        with moorings.connect(f"{folder}/seed") as worker:
            while len(worker.stats()["voters"]) < len(nodes):
                assert time.monotonic() < deadline
            worker.publish("day", day)
        return nodes

    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        (secret := Path(folder, "secret")).touch(0o600)
        secret.write_text("5a" * 32)
        seed, old = found(10, "old")
        old.send_signal(signal.SIGSTOP)
        seed.kill(), seed.wait()
        nodes = found(40, "a", "b")
        old.send_signal(signal.SIGCONT)
        time.sleep(3)
        for node in reversed(nodes):
            time.sleep(2 if node is nodes[0] else 0)
            node.kill() if control or node is nodes[0] else node.terminate()
            node.wait(70)
        # As with a wiped disk, so only the inviter can hold back.
        Path(folder, "seed.cluster").unlink()
        shutil.rmtree(f"{folder}/state")
        if not select.select([launch("seed").stdout], [], [], 6)[0]:
            return None
        with moorings.connect(f"{folder}/seed") as worker:
            return f"the new node joined the first cluster, and the day is {worker.lookup('day')}"


@pytest.mark.slow
def test_an_earlier_cluster_captures_nobody_after_a_later_one_is_stopped():
    wrong = scene()
    demand(not wrong, wrong)


# Where a node remembers its cluster.


@pytest.fixture
def state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "state" / "moorings"


@contextlib.contextmanager
def joined(cluster, socket, port):
    words = [MOORINGS, "node", f"--listen=127.0.0.1:{port}", f"--join={cluster.join}"]
    words += [f"--socket={socket}", f"--secret-file={cluster.secret_file}", "--memory=32MiB"]
    with (
        open(f"{socket}.log", "w") as log,
        subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log) as node,
    ):
        try:
            assert node.stdout.readline()
            yield
        finally:
            node.kill()


def test_only_a_node_at_a_fixed_address_leaves_a_file_and_later_clusters_use_it_again(
    start, state, tmp_path
):
    ports, texts = (free_port(), free_port()), set()

    def notes():
        return {file.read_text() for file in state.glob("*.cluster")}

    for _ in range(2):
        (cluster := start(2)).nodes[0].restart()
        with contextlib.ExitStack() as stack:
            for port in 0, *ports:
                stack.enter_context(joined(cluster, tmp_path / str(port), port))
            eventually(lambda: len(notes() - texts) == 2)
        texts.update(notes())
    assert len(os.listdir(state)) == 2


def test_a_node_that_cannot_write_there_says_so_and_serves(cluster, state, tmp_path):
    state.parent.touch()
    with joined(cluster, socket := tmp_path / "node", free_port()):
        eventually(lambda: "--state-directory" in socket.with_suffix(".log").read_text())
        with moorings.connect(str(socket)) as worker:
            assert worker.put(b"tide").fetch() == b"tide"


def test_a_running_clusters_folder_has_the_lock_that_keeps_cleaners_out(cluster):
    """systemd-tmpfiles passes over a folder on which it can't take this one."""
    folder = os.open(cluster.directory, os.O_RDONLY)
    with pytest.raises(BlockingIOError):
        fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(folder)


# A host that has served in another cluster gets back into its own with its usual command.


def test_the_host_at_the_join_address_rejoins_after_a_trial_with_another_secret(tmp_path):
    with after_a_trial(tmp_path, "trial") as (launch, _):
        demand_joins(launch("seed", "own"))


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3971")
def test_it_rejoins_after_a_trial_with_the_same_secret(tmp_path):
    with after_a_trial(tmp_path, "own") as (launch, _):
        demand_joins(launch("seed", "own"))


def test_a_node_that_refuses_an_earlier_cluster_says_how_to_join_it(tmp_path):
    log = tmp_path / "log"
    with after_a_trial(tmp_path, "own") as (launch, member), log.open("w") as stderr:
        seed = launch("seed", "own", stderr=stderr)
        eventually(lambda: "one of its members in --join" in log.read_text())
        seed.terminate()
        seed.wait()
        demand_joins(launch("seed", "own", f"--join={member}"))


def demand_joins(node):
    has_spoken = select.select([node.stdout], [], [], 10)[0]
    demand(has_spoken and node.stdout.readline(), "the restarted node did not join")


@contextlib.contextmanager
def after_a_trial(tmp_path, trials_secret):
    join = f"127.0.0.1:{free_port()}"
    addresses = {"seed": join}

    def launch(name, secret, *more, stderr=None):
        listen = addresses.setdefault(name, f"127.0.0.1:{free_port()}")
        words = [MOORINGS, "node", f"--listen={listen}", f"--join={join}", "--memory=32MiB"]
        words += [f"--socket={tmp_path / name}", f"--secret-file={tmp_path / secret}"]
        process = subprocess.Popen([*words, *more], stdout=subprocess.PIPE, stderr=stderr)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    def found(secret, *others):
        nodes = [launch(name, secret) for name in ("seed", *others)]
        seed = SimpleNamespace(address=str(tmp_path / "seed"))
        eventually(lambda: command("init", node=seed, check=False).returncode == 0)
        assert all(node.stdout.readline() for node in nodes)
        return nodes

    for secret in "own", "trial":
        (tmp_path / secret).touch(0o600)
        (tmp_path / secret).write_text(os.urandom(32).hex())
    with contextlib.ExitStack() as stack:
        seed, *others = found("own", "a", "b", "c")
        time.sleep(1)
        seed.terminate()
        seed.wait()
        # With the same secret, they would take the node in before `init` could succeed.
        with paused(*(node.pid for node in others if trials_secret == "own")):
            for node in found(trials_secret, "other"):
                node.send_signal(signal.SIGQUIT)
                node.wait()
        yield launch, addresses["a"]
