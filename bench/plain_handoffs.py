"""The full load's messages over plain sockets: what its handoffs would cost with no store at all.

As in `moorings bench counts`, each process sleeps for at most 20 ms, sends what is due when it
wakes, and sends it to random others. A message is one UDP datagram, straight to its receiver.
"""

import argparse
import multiprocessing
import pickle
import random
import select
import socket
import time

import numpy as np

TICK_S = 0.02
TIMED_SHARE = 0.02


def play(own: socket.socket, peers: list, rate: float, span: tuple, results) -> None:
    start, end = span
    time.sleep(max(start - time.monotonic(), 0))
    own.setblocking(False)
    poller = select.poll()
    poller.register(own, select.POLLIN)
    began_cpu, due, received, waits = time.process_time(), start, 0, []
    while (now := time.monotonic()) < end:
        while due <= now:
            own.sendto(pickle.dumps((time.monotonic(), 1, 2, 3.0, 4, 5, 6)), random.choice(peers))
            due += random.expovariate(rate)
        if poller.poll(TICK_S * 1000):
            sent_at = pickle.loads(own.recv(256))[0]
            received += 1
            if random.random() < TIMED_SHARE:
                waits.append(time.monotonic() - sent_at)
    results.put((time.process_time() - began_cpu, received, waits))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--rate", type=float, default=200, help="messages a second from each")
    parser.add_argument("--duration", type=float, default=10)
    options = parser.parse_args()

    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(options.workers)]
    for own in sockets:
        own.bind(("127.0.0.1", 0))
    peers = [own.getsockname() for own in sockets]
    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()
    start = time.monotonic() + 1 + options.workers / 200
    for own in sockets:
        arguments = (own, peers, options.rate, (start, start + options.duration), results)
        context.Process(target=play, args=arguments).start()
    cpu_s, received, waits = zip(*(results.get() for _ in sockets), strict=True)
    p50, p99 = np.percentile(np.concatenate(waits), [50, 99]) * 1000
    print(
        f"{sum(received) / options.duration:.0f} messages/s, "
        f"{sum(cpu_s) / options.duration:.1f} cores, "
        f"{sum(cpu_s) / sum(received) * 1e6:.0f} µs of CPU each, p50 {p50:.2f} ms, p99 {p99:.2f} ms"
    )


if __name__ == "__main__":
    main()
