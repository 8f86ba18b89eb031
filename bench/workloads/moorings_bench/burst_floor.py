"""The floor of `burst`: the same ranks and bytes, with nothing but TCP and warm buffers.

A rank writes each value straight from its array to the consumer, which checks it. For two transfers
it first writes it to a rank that stands for the backup, and does not wait for an answer. So the
floor is, if anything, too low.
"""

import mmap
import select
import socket
import struct
from collections.abc import Callable
from multiprocessing.connection import Connection
from time import monotonic

import numpy as np

from .floor import dial, listen, read_exactly
from .payload import Payload
from .plan import Exchange, by_producer
from .stage import Stage
from .timing import sleep_until

GREETING = struct.Struct("qq?")  # The producer, which of its values, and whether to consume it.


def job(stage: Stage, payload: Payload, exchanges: list[Exchange], transfers: int) -> Callable:
    """What each rank's process runs. There is a connection for each transfer of each value."""
    plans = by_producer(exchanges)
    values_a_step = sum(exchange.start == exchanges[0].start for _, exchange in plans[0])

    def play(index: int, parent: Connection) -> None:
        outgoing, incoming = [], []
        with listen(stage.team.ip) as listener:
            parent.send(listener.getsockname())
            addresses = parent.recv()
            for place, (_, exchange) in enumerate(plans[index][:values_a_step]):
                ends = [((index + 1) % len(plans), False), (exchange.paths[0][0], True)]
                for rank, consumes in ends[-transfers:]:
                    line = dial(addresses[rank])
                    line.sendall(GREETING.pack(index, place, consumes))
                    outgoing.append((line, plans[index][place::values_a_step]))
            for _ in outgoing:
                line = listener.accept()[0]
                greeting = read_exactly(line, bytearray(GREETING.size))
                producer, place, consumes = GREETING.unpack(greeting)
                values = plans[producer][place::values_a_step]
                pages = mmap.mmap(-1, max(value.size for _, value in values), mmap.MAP_PRIVATE)
                buffer = np.frombuffer(pages, np.uint8)
                buffer[:] = 1
                incoming.append((line, values, buffer, consumes))
        parent.send(None)
        origin, finishes = parent.recv(), []
        for step, (_, first) in enumerate(plans[index][::values_a_step]):
            sleep_until(origin + first.start)
            for number in _take_step(step, outgoing, incoming, payload):
                finishes.append((number, index, monotonic() - origin))
        parent.recv()
        parent.send(finishes)

    return play


def _take_step(step: int, outgoing: list, incoming: list, payload: Payload):
    """Yields the number of each exchange as it ends here."""
    poll = select.poll()
    unfinished: dict[int, list] = {}
    for line, values in outgoing:
        _, value = values[step]
        unfinished[line.fileno()] = [line, payload.array(value.offset, value.size).data, None]
        poll.register(line, select.POLLOUT)
    for line, values, buffer, consumes in incoming:
        array = buffer[: values[step][1].size]
        unfinished[line.fileno()] = [line, array.data, consumes and (*values[step], array)]
        poll.register(line, select.POLLIN)
    while unfinished:
        for descriptor, event in poll.poll():
            line, rest, consumed = transfer = unfinished[descriptor]
            if event & select.POLLOUT:
                count = line.send(rest, socket.MSG_DONTWAIT)
            elif not (count := line.recv_into(rest, 0, socket.MSG_DONTWAIT)):
                raise ConnectionError("the other end of a plain socket closed")
            transfer[1] = rest[count:]
            if count == len(rest):
                poll.unregister(descriptor)
                del unfinished[descriptor]
                if consumed:
                    number, value, array = consumed
                    payload.check(array, value.offset, value.size)
                    yield number
