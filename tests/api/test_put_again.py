"""One body takes 1 MiB of carried bytes. The rest are put again, under other ids."""

import json
import pickle

import numpy as np
import pytest

import moorings
from support import await_empty, await_stats, command, eventually, noise
from support.faults import paused

SIZE = 16 << 10
MOST_CARRIED = 64


def all_carried(worker, count):
    """More than fetches alone would carry, since whatever is loaded stays carried."""
    tickets = []
    for seed in range(count):
        with worker.put(noise(SIZE, seed)) as handle:
            handle.fetch()
            tickets.append(worker.dumps(handle))
    handles = [worker.loads(ticket) for ticket in tickets]
    assert all(handle.carried for handle in handles)
    return handles


def by_message(sender, receiver, body):
    sender.send(receiver, body)
    return receiver.recv(timeout=10).body


def by_name(sender, receiver, body):
    sender.publish("state", body)
    found = receiver.lookup("state")
    sender.unpublish("state")
    return found


WAYS = {
    "message": by_message,
    "open": lambda a, b, body: b.loads(a.dumps(body)),
    "addressed": lambda a, b, body: b.loads(a.dumps(body, to=b.id)),
    "container": lambda a, b, body: by_message(a, b, a.put(body)).fetch(),
    "name": by_name,
}


@pytest.mark.parametrize("way", WAYS)
def test_handles_keep_their_order_identity_and_bytes_when_some_are_put_again(start, connect, way):
    a, b, _ = map(connect, start(3).nodes)
    sent = all_carried(a, 100)
    sent.insert(3, a.put(noise(100_000, 1)))
    got = WAYS[way](a, b, sent)
    assert got == sent
    assert [(h.id, hash(h), h.shape) for h in got] == [(h.id, hash(h), h.shape) for h in sent]
    assert [h.carried for h in got] == [True] * 3 + [False] + [True] * 61 + [False] * 36
    assert sum(h.carried for h in sent) == 100
    a.close()
    await_stats(b, values=37)
    assert np.array_equal(got.pop(3).fetch(), noise(100_000, 1))
    for seed, handle in enumerate(got):
        with handle:
            assert np.array_equal(handle.fetch(), noise(SIZE, seed))
    await_empty(b)


def test_a_value_is_put_again_once_however_many_of_its_handles_go(start, connect):
    a, b = map(connect, start(2).nodes)
    *others, handle = all_carried(a, MOST_CARRIED + 1)
    copies = [a.loads(a.dumps(handle)) for _ in range(200)]
    _, got = by_message(a, b, (others, copies))
    await_stats(b, values=1)
    assert set(got) == {handle} and np.array_equal(got[-1].fetch(), noise(SIZE, MOST_CARRIED))


@pytest.mark.parametrize("way", WAYS)
def test_a_body_has_the_bytes_of_a_value_once_however_many_of_its_handles_go(start, connect, way):
    a, b = map(connect, start(2).nodes)
    grid, mask = all_carried(a, 2)
    tasks = [(step, grid, mask) for step in range(100)]
    assert len(a.dumps(tasks)) < 3 * SIZE
    got = WAYS[way](a, b, tasks)
    assert got == tasks and all(it.carried for _, *handles in got for it in handles)
    a.close()
    for _, *handles in got:
        for seed, handle in enumerate(handles):
            with handle:
                assert np.array_equal(handle.fetch(), noise(SIZE, seed))


def test_a_carried_container_that_is_put_again_keeps_its_nest(start, connect):
    a, b = map(connect, start(2).nodes)
    container = a.put([a.put(noise(100_000, 1))])
    container.fetch()
    ticket = a.dumps(container)
    del container
    body = [*all_carried(a, MOST_CARRIED), a.loads(ticket)]
    assert body[-1].carried
    got = by_message(a, b, body)[-1]
    a.close()
    assert not got.carried and got == body[-1]
    await_stats(b, values=2)
    assert np.array_equal(pickle.loads(pickle.dumps(got)).fetch()[0].fetch(), noise(100_000, 1))


def test_ls_says_which_value_one_was_put_again_from(start, connect):
    nodes = start(2).nodes
    worker = connect(nodes[0])
    last = worker.loads(worker.dumps(all_carried(worker, MOST_CARRIED + 1)))[-1]
    await_stats(worker, values=1)
    [value] = json.loads(command("ls", "--json", node=nodes[1]).stdout)["values"]
    assert value["site"] == f"{last.id}, put again"
    assert "put again" in command("why", last.id, node=nodes[1]).stdout
    eventually(lambda: worker.id in command("why", value["id"], node=nodes[1]).stdout)


def test_a_send_that_cannot_put_them_again_sends_nothing_and_leaks_nothing(start, connect):
    nodes = start(2).nodes
    sender, receiver = connect(nodes[0]), connect(nodes[0])
    handles = all_carried(sender, 100)
    await_stats(sender, values=0)
    with paused(nodes[1].pid):
        with pytest.raises((moorings.NotSaved, moorings.Timeout)):
            sender.send(receiver, handles, timeout=0.5)
        assert len(by_message(sender, receiver, handles[:MOST_CARRIED])) == MOST_CARRIED
    await_empty(sender)
