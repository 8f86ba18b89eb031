"""A carried value that is saved again has a new id, which its handles don't show."""

import json
import subprocess
import time

import psutil

from faults import paused
from support import MOORINGS, await_stats, command, eventually


def why(handle, node):
    return json.loads(command("why", handle.id, "--json", node=node).stdout)


def holders(answer):
    values = [answer["value"], *answer["saved_again"]] if answer["stored"] else []
    return sorted(holder["id"] for value in values for holder in value["holders"])


def saved_again(worker, handle):
    handle.fetch()
    assert handle.carried
    return worker.loads(worker.dumps(handle))


def test_why_names_the_holders_of_each_copy_that_was_saved_again(start, connect):
    cluster = start(3)
    node, (a, b) = cluster.nodes[2], map(connect, cluster.nodes[:2])
    first = a.put(b"tide" * 1000)
    a.send(b.id, first)
    listed = b.recv(timeout=10).body
    with first, saved_again(a, first) as second:
        third = saved_again(a, second)
    eventually(lambda: holders(why(third, node)) == sorted([str(a.id), str(b.id)]))
    listed.drop()
    eventually(lambda: holders(why(third, node)) == [str(a.id)])
    await_stats(a, values=1)
    [value] = json.loads(command("ls", "--json", node=node).stdout)["values"]
    assert value["first_id"] == third.id
    for words in (["ls"], ["why", third.id]):
        text = command(*words, node=node).stdout
        assert third.id in text and value["id"] in text
    third.drop()
    eventually(lambda: not why(third, node)["stored"])


def test_and_does_when_the_keepers_that_saved_it_have_gone(start, connect):
    cluster = start(2)
    founders, maker = list(cluster.nodes), connect(cluster.nodes[0])
    with maker.put(b"tide" * 1000) as first, saved_again(maker, first) as second:
        heirs = [cluster.add_node() for _ in range(2)]
        holder = connect(heirs[0])
        maker.send(holder.id, second)
        handle = holder.recv(timeout=10).body
    for node in founders:
        command("drain", node=node)
    eventually(lambda: holders(why(handle, heirs[1])) == [str(holder.id)])


def test_why_does_not_call_it_freed_while_its_new_keepers_are_silent(start, connect):
    cluster = start(2, copies=1)
    maker, holder = map(connect, cluster.nodes)
    with maker.put(b"tide" * 1000) as first:
        maker.send(holder.id, first)
        with holder.recv(timeout=10).body as second:
            handle = saved_again(holder, second)
    await_stats(holder, values=1)
    home, keeper = cluster.nodes
    eventually(lambda: why(handle, home)["value"]["owner"] == keeper.id)
    with paused(keeper.pid):
        answer = command("why", handle.id, node=home, check=False)
    assert f"no answer from {keeper.id}" in answer.stderr, answer.stdout


def test_many_whys_at_once_ask_a_bystander_only_ten_times_a_second(start, connect):
    cluster = start(3, copies=1)
    home, bystander = cluster.nodes[:2]
    worker, handles = connect(home), []
    for number in range(100):
        with worker.put(b"tide" * 1000 + bytes(number)) as first:
            handles.append(saved_again(worker, first))
    await_stats(worker, values=len(handles))
    node = psutil.Process(home.pid)
    [port] = [
        socket.laddr.port
        for socket in psutil.Process(bystander.pid).net_connections("tcp")
        if socket.status == psutil.CONN_LISTEN
    ]

    def dialled():
        return {
            it.laddr for it in node.net_connections("tcp") if it.raddr and it.raddr.port == port
        }

    def is_waiting(asker):
        return psutil.Process(asker.pid).net_connections("unix")

    with paused(bystander.pid):
        with paused(home.pid):
            before = dialled()
            words = [MOORINGS, "why", "--json", "--node", home.address]
            askers = [subprocess.Popen([*words, it.id], stdout=subprocess.PIPE) for it in handles]
            eventually(lambda: all(map(is_waiting, askers)))
            began = time.monotonic()
        time.sleep(1)
        questions, seconds = len(dialled() - before), time.monotonic() - began
    answers = [json.loads(asker.communicate(timeout=30)[0]) for asker in askers]
    # A few connections are the protocol's own.
    assert questions <= 10 * seconds + 5
    for handle, answer in zip(handles, answers, strict=True):
        assert answer["value"]["first_id"] == handle.id
        assert holders(answer) == [str(worker.id)]
