"""The pair on one TCP connection, into a buffer that the consumer keeps."""

import multiprocessing
import socket
import struct

import numpy as np
from pair import Consumer, Work, main, produce

MOMENT = struct.Struct("d")


def consume(work: Work, address: tuple) -> None:
    consumer, buffer = Consumer(work), np.empty(work.size, np.uint8)
    with socket.create_connection(address) as line, line.makefile("rb") as incoming:
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        for _ in work.plan():
            incoming.readinto(buffer)  # type: ignore[arg-type]
            line.sendall(MOMENT.pack(consumer.read(buffer)))


def run(work: Work) -> dict:
    def exchange(array: np.ndarray) -> float:
        line.sendall(array)  # type: ignore[arg-type]
        return MOMENT.unpack(line.recv(MOMENT.size, socket.MSG_WAITALL))[0]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        spawn = multiprocessing.get_context("spawn")
        spawn.Process(target=consume, args=(work, listener.getsockname()), daemon=True).start()
        with listener.accept()[0] as line:
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            return produce(work, exchange)


if __name__ == "__main__":
    main(run)
