"""Nodes that are started by hand: `--join`, `init`, arbiters and `recover`."""

import contextlib
import json
import resource
import select
import signal
import subprocess
import time

import pytest

import moorings
from support import MB, MOORINGS, command, eventually, free_port
from support.faults import Estate, Saved, leader, paused

pytestmark = pytest.mark.slow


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


def test_init_is_refused_until_every_join_address_answers(launch):
    join = addresses(2)
    first = launch(join[0], join).await_socket()
    assert f"no answer from {join[1]}" in refusal("init", node=first)
    assert not first.is_ready_within(1)
    assert f"no node answers at {join[1]}" in first.log.read_text()
    second = launch(join[1], join).await_socket()
    command("init", node=first)
    assert first.is_ready_within(20) and second.is_ready_within(20)


def test_init_is_refused_while_the_nodes_differ_in_their_settings(launch):
    join = addresses(2)
    nodes = [launch(join[0], join), launch(join[1], join, "--copies=3")]
    assert "--copies" in refusal("init", node=[node.await_socket() for node in nodes][0])
    assert not any(node.is_ready_within(1) for node in nodes)


def test_init_on_a_founder_that_has_restarted_founds_no_second_cluster(launch):
    first, *others = found(launch, 3)
    cluster = status(first)["cluster"]
    first.kill()
    with paused(*(node.pid for node in others)):
        first = launch(first.listen, [node.listen for node in (first, *others)]).await_socket()
        assert "no answer from" in refusal("init", node=first)
    assert first.is_ready_within(20) and status(first)["cluster"] == cluster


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


def test_a_wrong_secret_is_refused_when_the_node_is_in_its_join_list_by_name(launch, tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("another secret altogether")
    [member], [own] = found(launch, 1), addresses(1)
    join = [address.replace("127.0.0.1", "localhost") for address in (member.listen, own)]
    node = launch(own, join, f"--secret-file={tmp_path}/secret")
    assert node.process.wait(10) != 0
    assert "--secret-file" in node.log.read_text().splitlines()[-1]


def test_one_seed_with_a_wrong_secret_does_not_keep_a_node_from_joining(launch, tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("another secret altogether")
    members = [node.listen for node in found(launch, 2)]
    odd, own = addresses(2)
    launch(odd, [odd], f"--secret-file={tmp_path}/secret").await_socket()
    assert launch(own, [odd, *members]).is_ready_within(20)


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


@pytest.mark.parametrize("flags", [[], ["--join=node1"], ["--join=etcd://node1:2379"]])
def test_a_missing_or_mistaken_join_is_explained(flags):
    assert "--join" in refusal("node", "--listen=127.0.0.1:0", *flags)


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


def test_status_warns_when_one_rack_can_stop_the_log(start):
    cluster = start(3, voters=5, rack="r1")
    assert (
        "the loss of rack r1 would stop the log" in command("status", node=cluster.nodes[0]).stdout
    )
    for rack in ("r2", "r2", "r3"):
        cluster.add_node(rack=rack)
    eventually(lambda: "rack" not in (status(cluster.nodes[0])["log_stops_without"] or ""))


def test_hosts_that_stop_one_after_another_leave_the_last_with_a_leader(launch):
    *leaving, last = found(launch, 3, "--copies=1")
    for node in leaving:
        node.process.terminate()
        assert node.process.wait(10) == 0
    with moorings.connect(last.address, name="last", timeout=5) as worker:
        stats = worker.stats()
    assert stats["voters"] == list(stats["hosts"]) == [last.id] and stats["leader"] == last.id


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


def test_voters_that_stop_together_hand_everything_to_the_one_that_stays(launch):
    *leaving, last = found(launch, 4)
    estate = Estate(leaving)
    for node in leaving:
        node.process.terminate()
    assert [node.process.wait(70) for node in leaving] == [0, 0, 0]
    estate.check(last)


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


def test_a_handover_that_is_given_up_says_so_and_fails(launch):
    [node] = found(launch, 1, "--copies=1")
    Estate([node], count=1)
    node.process.terminate()
    eventually(lambda: "SIGQUIT" in node.log.read_text())
    node.process.send_signal(signal.SIGQUIT)
    assert node.process.wait(10) == 1
    assert "last copies" in node.log.read_text().splitlines()[-1]


def test_sigquit_stops_a_whole_cluster_with_no_handover(launch):
    nodes = found(launch, 3)
    Estate(nodes, count=3)
    for node in nodes:
        node.process.send_signal(signal.SIGQUIT)
    assert [node.process.wait(10) for node in nodes] == [0, 0, 0]


def test_what_only_its_own_workers_hold_does_not_hold_up_a_stop(launch):
    [node] = found(launch, 1, "--copies=1")
    with moorings.connect(node.address) as worker:
        handle = worker.put(bytes(MB))
        node.process.terminate()
        assert node.process.wait(10) == 0
        with pytest.raises(moorings.Expelled):
            handle.fetch()


def test_a_successor_on_another_port_waits_for_the_repairs_too(launch):
    nodes = found(launch, 3)
    estate = Estate(nodes)
    for place, node in enumerate(nodes):
        node.kill()
        nodes[place] = launch(*addresses(1), [it.listen for it in nodes])
        assert nodes[place].is_ready_within(60)
    estate.check(nodes[0])


def test_a_drained_host_has_no_vote(start):
    cluster = start(4, voters=5)
    drained = leader(cluster)
    command("drain", node=drained)
    assert drained.id not in status(drained)["voters"]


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
