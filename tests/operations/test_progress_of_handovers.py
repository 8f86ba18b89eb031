"""A stop does not take a slow copy for one that stands still."""

import subprocess
import time

import pytest

import moorings
from support import MOORINGS, demand
from support.network import bytes_on_loopback, isolated, shell

pytestmark = pytest.mark.slow


@isolated
def test_a_stop_sees_the_bytes_of_values_that_are_still_arriving(start, tmp_path):
    cluster = start(1, memory="64MiB", copies=1)
    address = f"{cluster.directory}/leaver"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=64MiB"]
    words += ["--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            with moorings.connect(address) as worker:
                worker.publish("days", [worker.put(bytes(1 << 20)) for _ in range(36)])
            shell("""
                ip link set lo mtu 1500
                tc qdisc add dev lo root tbf rate 2mbit burst 64k latency 20ms
            """)
            before = bytes_on_loopback()
            leaver.terminate()
            time.sleep(2)
            # This cuts its patience from 60 s to 2 s.
            leaver.stdin.close()
            time.sleep(9)
            assert bytes_on_loopback() - before > 1 << 18
            demand(leaver.poll() is None, "it gave up while bytes flowed")
        finally:
            leaver.kill()


@isolated
def test_a_stop_waits_while_its_mail_is_being_taken(start, connect, tmp_path):
    cluster = start(1, memory="64MiB", copies=1)
    address, receiver = f"{cluster.directory}/leaver", connect(cluster.nodes[0])
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=64MiB"]
    words += ["--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            shell("""
                ip link set lo mtu 1500
                tc qdisc add dev lo root tbf rate 4mbit burst 64k latency 20ms
            """)
            with moorings.connect(address) as sender:
                for _ in range(110):
                    sender.send(receiver.id, bytes(30_000))
                # It has 2 s of patience, and the messages take 7 s.
                leaver.stdin.close()
                for _ in range(110):
                    assert receiver.recv(timeout=40).body == bytes(30_000)
        finally:
            leaver.kill()
