"""No flush confirms a lost message because another flush has been told of the loss."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
import moorings.aio
from support.faults import paused


def lose_messages(node, receivers, send):
    """Has the receivers leave, and sends to each before the sender's node has heard of that."""
    ids = [receiver.id for receiver in receivers]
    with paused(node.pid):
        for receiver in receivers:
            receiver.close()
        for each in ids:
            send(each)
    return ids


@pytest.fixture
def pair(start, connect):
    """A sender, its node, and three receivers on another host that it has sent to."""
    here, there = start(2).nodes
    sender, receivers = connect(here), [connect(there) for _ in range(3)]
    for receiver in receivers:
        sender.send(receiver.id, "hello")
    sender.flush()
    return sender, here, receivers


def test_one_error_names_every_receiver_that_was_missed(pair):
    sender, node, receivers = pair
    ids = lose_messages(node, receivers, lambda to: sender.send(to, "work"))
    with pytest.raises(moorings.PeerGone) as raised:
        sender.flush(timeout=20)
    assert all(each in str(raised.value) for each in ids)
    sender.flush(timeout=20)


def test_a_thread_hears_of_its_loss_once_though_another_flushed_first(pair):
    sender, node, receivers = pair
    with ThreadPoolExecutor(1) as loser, ThreadPoolExecutor(1) as bystander:
        bystander.submit(sender.send, receivers[1].id, "arrives").result()
        lose_messages(node, receivers[:1], lambda to: loser.submit(sender.send, to, "x").result())
        with pytest.raises(moorings.PeerGone):
            sender.flush(timeout=20)
        with pytest.raises(moorings.PeerGone):
            loser.submit(sender.flush, timeout=20).result()
        for thread in (loser, bystander):
            thread.submit(sender.flush, timeout=20).result()


def test_flushes_that_wait_together_all_hear_of_a_loss(start, connect):
    here, there = start(2).nodes
    receiver = connect(there)

    async def main():
        async with await moorings.aio.connect(here.address) as sender:
            await sender.send(to := receiver.id, "hello")
            await sender.flush()
            with paused(here.pid):
                receiver.close()
                await sender.send(to, "work")
                flushes = [asyncio.create_task(sender.flush(timeout=20)) for _ in range(3)]
                await asyncio.sleep(0.05)
            errors = await asyncio.gather(*flushes, return_exceptions=True)
            assert [type(error) for error in errors] == [moorings.PeerGone] * 3
            await sender.flush(timeout=20)

    asyncio.run(main())


@pytest.mark.parametrize("wrap", [lambda call: call, asyncio.gather], ids=["awaited", "gathered"])
def test_a_task_hears_of_its_loss_once_though_another_flushed_first(start, connect, wrap):
    here, there = start(2).nodes
    receiver = connect(there)

    async def is_told(sender):
        try:
            await wrap(sender.flush(timeout=20))
        except moorings.PeerGone:
            return True
        return False

    async def main():
        async with await moorings.aio.connect(here.address) as sender:
            await sender.send(to := receiver.id, "hello")
            await sender.flush()
            with paused(here.pid):
                receiver.close()
                await wrap(sender.send(to, "work"))
            assert [await asyncio.create_task(is_told(sender)) for _ in range(2)] == [True, False]
            assert [await is_told(sender) for _ in range(2)] == [True, False]

    asyncio.run(main())
