"""Hosts in network namespaces, a packet capture, and an attacker on the path. None needs root."""

import contextlib
import functools
import json
import mmap
import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

import moorings
from support import MB, MOORINGS, ROOT, arbiter, eventually, leave_out
from support.toolchain import need

# The test's own address, on the switch that joins the hosts.
SWITCH = "10.9.0.254"
# Else a bridge takes the lowest of its ports', and a new host can change it under the others.
SWITCH_MAC = "02:00:00:00:00:fe"
PORT = 7400
HOSTS = 3
LONG_NAME = "x" * 240
NOBODY = "02:00:00:00:00:01"
INSIDE = "MOORINGS_TEST_IS_ISOLATED"
LASTING = contextlib.ExitStack()


def isolated(test):
    """Runs a test again in namespaces of its own, which take all that it started with them."""

    @functools.wraps(test)
    def run(**arguments):
        if INSIDE in os.environ:
            make_switch()
            return test(**arguments)
        need("ip")
        words = "unshare --map-root-user --net --mount --pid --kill-child --mount-proc".split()
        if subprocess.run([*words, "true"]).returncode:
            leave_out("needs user namespaces")
        words += [sys.executable, "-m", "pytest", "-qs", f"--basetemp={arguments['tmp_path']}/t"]
        words.append(os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)"))
        marks = [mark.kwargs for mark in getattr(run, "pytestmark", ()) if mark.name == "xfail"]
        for mark in marks:
            # The mark applies out here too, where it must not cover a failure of the inner run.
            if issubclass(AssertionError, mark.get("raises", Exception)):
                pytest.exit(f"{test.__name__} needs an xfail with a narrow `raises`", 1)
        assert subprocess.run(words, cwd=ROOT, env=os.environ | {INSIDE: "1"}).returncode == 0
        for mark in marks:
            pytest.xfail(mark["reason"])

    return run


def make_switch():
    """The first step in new namespaces."""
    shell(f"""
        mount -t tmpfs none /run
        ip link set lo up
        ip link add switch address {SWITCH_MAC} type bridge
        ip address add {SWITCH}/24 dev switch
        ip link set switch up
    """)


def bytes_on_loopback():
    """In both directions, with every header."""
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def tally_but_for_zeros(host=None):
    """Gives a function that says how many bytes this host, or else loopback, has received since.

    A transfer that is late on busy cores starts a trial of speed, whose zeros are left out.
    """
    need("nft")
    nft = "PATH=$PATH:/usr/sbin:/sbin " + ("nft" if host is None else f"ip netns exec h{host} nft")
    rules = "type filter hook input priority 0; @th,2048,128 0 accept; counter name rest;"
    shell(f"{nft} 'table inet tally {{ counter rest {{}}; chain input {{ {rules} }}; }}'")

    def received():
        listed = subprocess.check_output(f"{nft} -j list counter inet tally rest", shell=True)
        return json.loads(listed)["nftables"][-1]["counter"]["bytes"]

    return received


def shell(script):
    """Debian keeps `tc` where only root's PATH finds it."""
    path = f"{os.environ['PATH']}:/usr/sbin:/sbin"
    subprocess.run(["sh", "-ec", script], check=True, env=os.environ | {"PATH": path})


def cut_off(some, others, verdict="drop"):
    """In an isolated test, parts some of a LocalCluster's processes from others, until `heal`."""
    need("nft")
    ours, theirs = (", ".join(node.host for node in side) for side in (some, others))
    shell(f"""
        nft add table inet cut
        nft add chain inet cut in '{{ type filter hook input priority 0; }}'
        nft add rule inet cut in 'ip saddr {{ {ours} }} ip daddr {{ {theirs} }} {verdict}'
        nft add rule inet cut in 'ip saddr {{ {theirs} }} ip daddr {{ {ours} }} {verdict}'
    """)


def heal():
    shell("nft delete table inet cut")


@contextlib.contextmanager
def holding_up_names(node, cluster):
    """Holds up this node's first change to LONG_NAME, and all that it sends behind that.

    It is cut off from the other hosts, and only its short packets reach the arbiter. This gives
    a function that waits until a long one has been held.
    """

    def is_held():
        words = "PATH=$PATH:/usr/sbin:/sbin nft list chain inet cut in | grep -q 'packets [1-9]'"
        return subprocess.run(["sh", "-c", words]).returncode == 0

    cut_off([node], [other for other in cluster.nodes if other is not node])
    route = f"ip saddr {node.host} ip daddr {cluster.arbiter.host}"
    shell(f"nft add rule inet cut in '{route} meta length > {52 + len(LONG_NAME)} counter drop'")
    try:
        yield lambda: eventually(is_held)
    finally:
        heal()


def add_host(number):
    """Gives its address, and the words that run a command on it."""
    name, address = f"h{number}", f"10.9.0.{number + 1}"
    shell(f"""
        ip netns add {name}
        ip link add v{number} type veth peer name eth0 netns {name}
        ip link set v{number} master switch up
        ip -n {name} address add {address}/24 dev eth0
        ip -n {name} link set eth0 up
        ip -n {name} link set lo up
    """)
    return address, ["ip", "netns", "exec", name]


class Hosts:
    """Nodes, each with a worker. With an `attacker`, all between them goes through it.

    Their arbiter is on the switch.
    """

    SHARED_FLAGS = ("--copies", "--no-backups", "--expel-after", "--encrypt-values")

    def __init__(self, directory, attacker=None, flags=(), count=HOSTS, files=512):
        self.directory, self.addresses, self.nodes = directory, [], []
        (directory / "secret").touch(0o600)
        (directory / "secret").write_text(os.urandom(32).hex())
        shared = [flag for flag in flags if flag.startswith(self.SHARED_FLAGS)]
        shared.append(f"--secret-file={directory}/secret")
        # It ends with the namespace, as the nodes do.
        self.arbiter = LASTING.enter_context(arbiter(directory, *shared, listen=f"{SWITCH}:0"))
        for number in range(count):
            address, enter = add_host(number)
            self.addresses.append((address, PORT))
            words = [*enter, "prlimit", f"--nofile={files}", MOORINGS, "node"]
            words += ["--memory=512MiB", *flags]
            words += [f"--listen={address}:{PORT}", f"--join={self.arbiter.listen}"]
            words.append("--print-joined")  # So a restart does not wait for repairs.
            words += [f"--socket=/run/{number}.sock", f"--secret-file={directory}/secret"]
            if attacker:
                port = attacker.stand_before(lambda address=address: (address, PORT))
                words.append(f"--advertise={SWITCH}:{port}")
            with open(directory / f"{number}.log", "w") as log:
                environment = os.environ | {"MOORINGS_LOG": "info,moorings_transport=debug"}
                node = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log, env=environment)
            assert node.stdout.readline(), self.logs()
            self.nodes.append(node)
        self.workers = [moorings.connect(f"/run/{number}.sock") for number in range(count)]
        eventually(lambda: all(len(members(worker)) == count for worker in self.workers))

    @contextlib.contextmanager
    def losing(self, *directions):
        """Drops every packet from the first host of each of these pairs to the second."""
        self._change_neighbours(directions, "replace", f"lladdr {NOBODY} nud permanent")
        yield
        self._change_neighbours(directions, "delete")

    def _change_neighbours(self, directions, verb, details=""):
        """All at once, or a search could find a way round that is just about to be cut too."""
        batches = {
            source: subprocess.Popen(
                ["ip", "-n", f"h{source}", "-batch", "-"], stdin=subprocess.PIPE
            )
            for source in {source for source, _ in directions}
        }
        for source, to in directions:
            line = f"neighbour {verb} {self.addresses[to][0]} dev eth0 {details}\n"
            batches[source].stdin.write(line.encode())
        for batch in batches.values():
            batch.stdin.close()
        assert not any(batch.wait() for batch in batches.values())

    def cut_from_arbiter(self, host):
        """The other hosts can still relay for it."""
        shell(f"ip -n h{host} neighbour replace {SWITCH} dev eth0 lladdr {NOBODY} nud permanent")

    def logs(self):
        return "".join(log.read_text() for log in self.directory.glob("*.log"))


def members(worker):
    return {id for id, host in worker.stats()["hosts"].items() if host["reachable"]}


class Capture:
    """Every packet on every port of the switch. The kernel keeps them, in a ring."""

    SOL_PACKET, RX_RING, STATISTICS, VERSION, EVERY_PROTOCOL = 263, 5, 6, 10, 3

    def __init__(self, blocks=192):
        self.socket = socket.socket(
            socket.AF_PACKET, socket.SOCK_RAW, socket.htons(self.EVERY_PROTOCOL)
        )
        self.socket.setsockopt(self.SOL_PACKET, self.VERSION, 2)
        ring = struct.pack("7I", MB, blocks, MB, blocks, 60_000, 0, 0)
        self.socket.setsockopt(self.SOL_PACKET, self.RX_RING, ring)
        self.ring = mmap.mmap(self.socket.fileno(), blocks * MB)

    def shows(self, data):
        counts = self.socket.getsockopt(self.SOL_PACKET, self.STATISTICS, 12)
        assert struct.unpack("3I", counts)[1] == 0, "the capture has missed packets"
        return self.ring.find(data) >= 0


class Attacker:
    """Forwards connections, and while `is_active` does one kind of harm to them every so often."""

    def __init__(self, kind, gap_seconds, payload=b"", delay_seconds=0):
        self.kind, self.gap_seconds, self.delay_seconds = kind, gap_seconds, delay_seconds
        self.payload, self.is_active, self.strikes = payload, False, 0
        self.random, self.next_strike, self.targets = random.Random(kind), 0.0, []
        self.overheard = b""

    def stand_before(self, target):
        """`target` gives an address. Returns the port that now leads there."""
        self.targets.append(target)
        listener = socket.create_server((SWITCH, 0), backlog=1024)
        in_background(self.accept, listener, target)
        return listener.getsockname()[1]

    def accept(self, listener, target):
        while True:
            in_background(self.join, listener.accept()[0], target)

    def join(self, near, target):
        if self.is_active and self.kind == "relay" and self.random.random() < 0.5:
            target = self.random.choice([other for other in self.targets if other is not target])
        with near, socket.create_connection(target()) as far:
            in_background(self.forward, far, near, None)
            self.forward(near, far, target)

    def forward(self, source, sink, target):
        earlier = []
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        with contextlib.suppress(OSError):
            while data := source.recv(64 << 10):
                time.sleep(self.delay_seconds)
                harmed = data
                if self.is_active and time.monotonic() > self.next_strike and earlier:
                    self.next_strike = time.monotonic() + self.gap_seconds
                    self.strikes += 1
                    harmed = self.harm(data, earlier, target)
                sink.sendall(harmed)
                earlier[20:] = [data]
                self.overheard = data
        sink.shutdown(socket.SHUT_RDWR)

    def harm(self, data, earlier, target):
        at = self.random.randrange(len(data))
        match self.kind:
            case "flip":
                flipped = data[at] ^ 1 << self.random.randrange(8)
                return data[:at] + bytes([flipped]) + data[at + 1 :]
            case "inject":
                record = b"\x17\x03\x03" + len(self.payload).to_bytes(2) + self.payload
                at = self.random.choice([0, at])
                return data[:at] + self.random.choice([record, self.payload]) + data[at:]
            case "replay":
                if target:
                    in_background(replay, target(), list(earlier))
                return self.random.choice([earlier[-1], self.random.choice(earlier)]) + data
            case "relay":
                # From another connection or direction. It also brings new connections to mislead.
                return self.overheard + data
        raise ConnectionResetError


def replay(address, recording):
    """All that a dialer said, from the start of its handshake."""
    with socket.create_connection(address) as stream:
        for data in recording:
            stream.sendall(data)
            time.sleep(0.005)


class Strangers:
    """Keeps this many connections to an address open and silent, however often they are closed."""

    def __init__(self, address, count):
        self.address, self.opened = address, 0
        self.streams = [self.connect() for _ in range(count)]
        in_background(self.keep_open)

    def connect(self):
        stream = socket.create_connection(self.address)
        stream.setblocking(False)
        self.opened += 1
        return stream

    def keep_open(self):
        while True:
            for index, stream in enumerate(self.streams):
                with contextlib.suppress(BlockingIOError):
                    with contextlib.suppress(ConnectionError):
                        stream.recv(100)
                    stream.close()
                    self.streams[index] = self.connect()
            time.sleep(0.005)


def in_background(work, *arguments):
    def run():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()
