"""Direct messages that race their copies, or are replayed."""

import contextlib
import socket
import time

import pytest

import moorings
from api.test_direct import NO_FLOOD, PATIENCE, open_way, pass_on, taken
from support import await_empty, eventually, noise, script
from support.network import isolated

DROP_ONE_AT_A_TIME = """
    import sys, moorings
    workers = [moorings.connect(sys.argv[1]) for _ in range(50)]
    print(*(worker.id for worker in workers))
    for _ in sys.stdin:
        for worker in workers:
            worker.recv().body.drop()
            print()
"""


def test_a_copy_that_comes_with_its_datagram_holds_nothing_though_nobody_reads_it(cluster, a):
    with script(DROP_ONE_AT_A_TIME, cluster.nodes[1].address) as process:
        receivers = process.stdout.readline().split()

        def hand_one_to_each():
            print(file=process.stdin, flush=True)
            with a.put(noise(100_000)) as handle:
                for receiver in receivers:
                    time.sleep(NO_FLOOD)
                    a.send(receiver, handle)
                    a.flush()
                    process.stdout.readline()
            await_empty(a)
            return taken(a) > 500

        eventually(hand_one_to_each, 3 * PATIENCE)


@isolated
def test_a_datagram_hides_its_body_and_is_ignored_when_it_is_replayed(tmp_path):
    with moorings.LocalCluster(2, carry_limit=1) as cluster:
        a, b, other = (moorings.connect(cluster.nodes[host].address) for host in (0, 1, 1))
        with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP) as tap:
            tap.setblocking(False)
            packets = []

            def overhear():
                for receiver in b, other:
                    with a.put(noise(1000)) as handle:
                        a.send(receiver, ("high water", handle), tag="high water")
                    receiver.recv(timeout=PATIENCE).body[1].drop()
                with contextlib.suppress(BlockingIOError):
                    while True:
                        packets.append(tap.recv(2000))
                return len(packets) > 200

            open_way(a, b)
            open_way(a, other)
            eventually(overhear, PATIENCE)
        assert not any(b"water" in packet for packet in packets)
        doors = {(socket.inet_ntoa(it[16:20]), int.from_bytes(it[22:24], "big")) for it in packets}
        assert len(doors) == 2
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for door in doors:
                for packet in packets:
                    stranger.sendto(packet[28:], door)
        for receiver in b, other:
            with pytest.raises(moorings.Timeout):
                receiver.recv(timeout=0.5)
            pass_on(a, receiver, 10)
        await_empty(a)
