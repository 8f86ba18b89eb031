"""Nothing that lives is taken for dead, and an `expel` does nothing once it has failed."""

import contextlib
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from support import MB, MOORINGS, await_empty, command, eventually, leave_out, script
from support.faults import Saved, control_thread, declare_dead, loop_slowed, paused
from support.network import Hosts, isolated, members


@pytest.mark.slow
@pytest.mark.parametrize("flags", [[], ["--dead"]], ids=["expel", "dead"])
def test_an_expel_that_was_interrupted_is_not_carried_out_later(start, connect, flags):
    cluster = start(2, expel_after=120)
    here, other = cluster.nodes
    worker, survivor = connect(here), connect(other)
    with paused(other.pid):
        with paused(cluster.arbiter.pid):
            words = [MOORINGS, "expel", other.id, *flags, "--node", here.address]
            with pytest.raises(subprocess.TimeoutExpired):
                subprocess.run(words, timeout=6)
            # The node looks ten times a second at whether the command has gone.
            time.sleep(3)
        # A name shows that the log runs again. The leader then has time to act.
        connect(here, name="later")
        time.sleep(5)
    eventually(lambda: members(worker) == {here.id, other.id})
    Saved.put(survivor, MB).check()


@pytest.mark.slow
@pytest.mark.parametrize("seconds", [0.5, 1.5, 2, 2.5, 3])
def test_a_death_that_waits_in_a_paused_leader_spares_a_host_that_has_come_back(
    start, connect, seconds
):
    """Bug 6. The leader stops, and wakes after the host has. It has the report from 2 s on."""
    cluster = start(2, copies=1, expel_after=120)
    here, other = cluster.nodes
    worker, holder = connect(here), connect(other)
    saved = Saved.put(holder, MB).hand(holder, worker)
    with contextlib.ExitStack() as stack:
        with paused(other.pid):
            words = [MOORINGS, "expel", other.id, "--dead", "--node", here.address]
            expel = stack.enter_context(subprocess.Popen(words))
            time.sleep(seconds)
            stack.enter_context(paused(cluster.arbiter.pid))
        assert expel.wait(20) != 0
    connect(here, name="later")
    time.sleep(5)
    assert members(worker) == {here.id, other.id}
    saved.check()


@pytest.mark.slow
def test_an_expel_that_has_reached_a_leader_who_then_stops_says_that_it_may_be_made(start):
    """What is left of bug 6."""
    cluster = start(2, expel_after=120)
    here, other = cluster.nodes
    words = [MOORINGS, "expel", other.id, "--dead", "--node", here.address]
    with paused(other.pid), subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as expel:
        time.sleep(
            3
        )  # The command first tries the host for 2 s, and the leader then waits as long.
        with paused(cluster.arbiter.pid):
            assert "its outcome is unknown" in expel.communicate(timeout=30)[1]
    assert expel.returncode != 0


@pytest.mark.slow
def test_an_absent_host_that_answers_cannot_be_called_dead(start, connect):
    cluster = start(2)
    here, other = cluster.nodes
    worker = connect(here)
    saved = Saved.put(worker, MB)
    # It can be dialled, but does not hear of its expulsion, and so does not join again.
    with loop_slowed(control_thread(other)):
        command("expel", other.id, node=here)
        refusal = command("expel", other.id, "--dead", node=here, check=False)
        assert refusal.returncode != 0 and "answers, so it is not dead" in refusal.stderr
        assert list(worker.stats()["absent"]) == [other.id]
        os.kill(other.pid, signal.SIGSTOP)  # Or it could join again before it is killed.
    other.kill()
    command("expel", other.id, "--dead", node=here)
    saved.check()


def is_unharmed(node, witness):
    was_expelled = "this node was expelled" in node.log.read_text()
    return node.running and not was_expelled and node.id in members(witness)


@pytest.mark.slow
def test_a_node_that_starts_with_a_live_hosts_address_does_not_replace_it(start, connect):
    cluster = start(2)
    worker = connect(cluster.nodes[0])
    before = Saved.put(worker, MB)
    namesake = cluster.add_node(advertise=cluster.nodes[0].listen)
    Saved.put(worker, MB).check()
    before.check()
    assert is_unharmed(cluster.nodes[0], worker)
    refusal = command("expel", cluster.nodes[0].listen, node=cluster.nodes[1], check=False)
    assert namesake.id in refusal.stderr and "give an id" in refusal.stderr


@pytest.mark.slow
def test_a_replaced_host_that_is_started_again_leaves_its_successor_alone(start, connect):
    cluster = start(2, expel_after=120)
    old = cluster.nodes[1]
    old.kill()
    successor = cluster.add_node(advertise=old.listen)
    worker = connect(successor)
    # The old host still takes the address for its own.
    old.restart(repaired=False)
    assert is_unharmed(successor, worker)
    successor.kill()
    old.restart(repaired=False)


@pytest.mark.slow
@isolated
def test_a_host_that_is_cut_off_neither_offers_nor_agrees_to_call_the_others_dead(tmp_path):
    hosts = Hosts(tmp_path, flags=["--expel-after=120"])
    everyone = members(hosts.workers[0])
    with hosts.losing((0, 1), (0, 2), (1, 0), (2, 0)):
        eventually(lambda: len(members(hosts.workers[0])) == 1, 30)
        status = command("status", "--node=/run/0.sock").stdout
        refusal = command("expel", max(everyone), "--dead", "--node=/run/0.sock", check=False)
    assert refusal.returncode != 0 and "still renews its lease" in refusal.stderr
    assert "--dead" not in status and "this one that is cut off" in status
    eventually(lambda: members(hosts.workers[0]) == everyone, 30)


# A command that has failed, or was interrupted, does nothing later.


@contextlib.contextmanager
def interrupted(node, *words):
    """The command is waiting for its answer until the block ends."""
    with subprocess.Popen([MOORINGS, *words, "--node", node.address]) as process:
        eventually(lambda: psutil.Process(process.pid).net_connections("unix"))
        time.sleep(1)
        try:
            yield
        finally:
            process.kill()


@pytest.mark.slow
def test_an_unpublish_that_a_paused_node_never_read_removes_nothing(start, connect):
    asked, other, _ = start(3, expel_after=120).nodes
    worker = connect(other)
    worker.publish("checkpoint", "old")
    with paused(asked.pid):
        with interrupted(asked, "unpublish", "checkpoint"):
            pass
        worker.publish("checkpoint", "new")
    time.sleep(3)
    assert worker.lookup("checkpoint") == "new"


@pytest.mark.slow
def test_an_unpublish_that_was_waiting_for_the_log_removes_nothing(start, connect):
    cluster = start(3, expel_after=120)
    asked, other, _ = cluster.nodes
    worker = connect(other)
    worker.publish("checkpoint", "old")
    with paused(cluster.arbiter.pid), interrupted(asked, "unpublish", "checkpoint"):
        pass
    time.sleep(3)
    assert worker.lookup("checkpoint") == "old"


@pytest.mark.slow
def test_a_cancel_that_a_paused_node_never_read_withdraws_nothing(start, connect):
    asked, other, _ = start(3, expel_after=120).nodes
    worker = connect(other)
    with worker.put(b"tide" * 1000) as handle:
        ticket = worker.dumps(handle)
    [listed] = json.loads(command("ls", "--json", node=other).stdout)["tickets"]
    with paused(asked.pid), interrupted(asked, "cancel", listed["id"]):
        pass
    time.sleep(3)
    assert worker.loads(ticket).fetch() == b"tide" * 1000


@pytest.mark.slow
@pytest.mark.parametrize("who", [0, 1], ids=["its node", "another"])
def test_a_recover_that_was_waiting_leaves_no_host_out(start, connect, who):
    nodes = start(4, expel_after=120).nodes
    worker = connect(nodes[3])
    with paused(nodes[who].pid), interrupted(nodes[0], "recover", "--without", nodes[3].id):
        pass
    time.sleep(3)
    assert members(worker) == {node.id for node in nodes} and not worker.stats()["in_doubt"]


# A long `expel_after` puts off expulsions, and nothing else.

HOUR = 3600


@pytest.mark.slow
def test_what_a_dead_publisher_left_is_freed(start, connect):
    def published():
        return json.loads(command("ls", "--json", node=home).stdout)["published"]

    cluster = start(2, memory=128 * MB, expel_after=HOUR)
    home, backup = cluster.nodes
    maker = connect(home)
    field = Saved.put(maker, 32 * MB)
    node = cluster.add_node(memory=16 * MB)
    backup.kill()
    declare_dead(backup.id, home)
    publisher = connect(node)
    field = field.hand(maker, publisher)
    # No host has room for the field's second copy, so the ticket is saved and never committed.
    with ThreadPoolExecutor() as pool:
        pool.submit(publisher.publish, "state", field.handle, timeout=20)
        eventually(published)
        node.kill()
        declare_dead(node.id, home)
    await_empty(maker)
    assert maker.published() == []


@pytest.mark.slow
def test_an_expelled_host_does_not_wait_for_the_dead_to_join_again(start):
    home, away, *others = start(4, expel_after=HOUR).nodes
    with paused(away.pid):
        command("expel", away.id, node=home)
        for node in others:
            node.kill()
    eventually(lambda: away.log.read_text().count("joined cluster") == 2)


# A worker that runs is not silent, even if the thread that sends its heartbeat never does.

EXPEL_AFTER = 3
# The kernel freezes that thread as surely as a bound SCHED_FIFO thread starves it, but this needs
# no right to real time, and takes no core from the other tests.
FREEZER = """
    import ctypes, os, pathlib, sys
    GO_ON, SEIZE, INTERRUPT, ALL, POLLS = 7, 0x4206, 0x4207, 0x40000000, ("7", "73", "219", "271")
    ptrace, tasks = ctypes.CDLL(None).ptrace, pathlib.Path(f"/proc/{sys.argv[1]}/task").iterdir()
    (task,) = (it for it in tasks if (it / "comm").read_text() == "moorings-beat\\n")
    assert ptrace(SEIZE, beat := int(task.name), None, None) == 0
    # It must be asleep, and so hold no lock.
    while ptrace(INTERRUPT, beat, None, None) == 0 and os.waitpid(beat, ALL):
        if (task / "syscall").read_text().split()[0] in POLLS:
            break
        ptrace(GO_ON, beat, None, None)
    print("frozen", flush=True)
    sys.stdin.read()
"""
RANK = f"""
    import ctypes, select, sys, time, moorings
    ctypes.CDLL(None).prctl(0x59616D61, ctypes.c_ulong(-1), 0, 0, 0)  # Yama lets anyone trace it.
    handle = moorings.connect(sys.argv[1]).put(bytes({MB}))
    time.sleep(0.2)
    print(flush=True)
    while not select.select([0], [], [], 0.001)[0]:
        sum(range(1000))
    try:
        print(len(handle.fetch(timeout=20)), flush=True)
    except moorings.Expelled:
        print("expelled", flush=True)
"""


@pytest.mark.parametrize("is_stopped, said", [(False, MB), (True, "expelled")])
def test_a_worker_with_no_heartbeat_is_expelled_only_if_it_is_stopped(start, is_stopped, said):
    cluster = start(1, copies=1, expel_after=EXPEL_AFTER)
    with script(RANK, cluster.nodes[0].address) as rank:
        assert rank.stdout.readline()
        with script(FREEZER, rank.pid) as freezer:
            if not freezer.stdout.readline():
                leave_out("needs ptrace")
            time.sleep(EXPEL_AFTER + 1)
            if is_stopped:
                rank.send_signal(signal.SIGSTOP)
                time.sleep(EXPEL_AFTER + 1)
                rank.send_signal(signal.SIGCONT)
            print(file=rank.stdin, flush=True)
            assert rank.stdout.readline() == f"{said}\n"
