"""The part of a host's proxy that passes on the datagrams for its workers."""

import asyncio
import contextlib
import socket
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

LOOK_EVERY_S = 0.1
# The machine's list of ports is long if it has many hosts.
REST_PER_LOOK = 50

# It is given a datagram, its sender's address, and what to call to deliver it.
Carrier = Callable[[bytes, str, Callable[[bytes], None]], None]


def ports_at(ip: str) -> set[int]:
    address = f"{int.from_bytes(socket.inet_aton(ip), sys.byteorder):08X}:"
    bound = (line.split(None, 2)[1] for line in Path("/proc/net/udp").read_text().splitlines())
    return {int(it.removeprefix(address), 16) for it in bound if it.startswith(address)}


async def relay(front: str, behind: str, carry: Carrier) -> None:
    """Listens in front at each port that is open behind, for as long as it is."""
    loop, relays = asyncio.get_running_loop(), dict[int, socket.socket]()

    def deliver(port: int, data: bytes) -> None:
        with contextlib.suppress(KeyError, BlockingIOError):
            relays[port].sendto(data, (behind, port))

    def receive(port: int) -> None:
        data, (sender, _) = relays[port].recvfrom(1 << 16)
        carry(data, sender, partial(deliver, port))

    while True:
        began = time.process_time()
        ports = ports_at(behind)
        for port in relays.keys() - ports:
            loop.remove_reader(relays[port])
            relays.pop(port).close()
        for port in ports - relays.keys():
            new = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            try:
                new.bind((front, port))
            except OSError:  # Its worker has gone, and another program has the port.
                new.close()
            else:
                relays[port] = new
                loop.add_reader(new, receive, port)
        await asyncio.sleep(max(LOOK_EVERY_S, REST_PER_LOOK * (time.process_time() - began)))
