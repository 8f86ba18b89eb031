"""What someone on the network can do to real nodes, each in a network namespace of its own."""

import concurrent.futures
import os
import pickle
import resource
import socket
import subprocess
import sys
import time

import numpy as np
import pytest

import moorings
from moorings.run.supervisor import REFUSED_SECONDS
from support import MB, MOORINGS, await_empty, eventually, noise
from support.network import (
    HOSTS,
    PORT,
    SWITCH,
    Attacker,
    Capture,
    Hosts,
    Strangers,
    add_host,
    in_background,
    isolated,
    members,
)

ATTACK_SECONDS = 6
PATIENCE_SECONDS = 60


def value_of(sender, number):
    """Arrays and pickles, for both lanes, and small enough to be carried."""
    array = noise([100, 50_000, MB, MB + 1, 5 * MB][number % 5], seed=[sender, number])
    return array if number % 2 else {"array": array}


def array_in(value):
    return value["array"] if isinstance(value, dict) else value


def exchange(workers, attacker):
    """Each worker hands numbered values to the next, which must get each once, in order and intact.

    The first value of each is held until the attack is over. Returns how many were exchanged.
    """

    def send(index):
        worker, number, to = workers[index], 0, workers[(index + 1) % HOSTS].id
        while attacker.is_active or number == 0:
            with worker.put(value_of(index, number), timeout=PATIENCE_SECONDS) as handle:
                worker.send(to, (number, noise(1 + number % 7 * 3000, number), handle))
            number += 1
            time.sleep(0.02)
        worker.send(to, (number, None, None))
        return number

    def receive(index):
        sender, first = (index - 1) % HOSTS, None
        for expected in range(sys.maxsize):
            number, inline, handle = workers[index].recv(timeout=PATIENCE_SECONDS).body
            assert number == expected
            if handle is None:
                return check(first, sender, 0)
            assert np.array_equal(inline, noise(1 + number % 7 * 3000, number))
            if number == 0:
                first = handle
            else:
                check(handle, sender, number)

    def check(handle, sender, number):
        with handle:
            fetched = array_in(handle.fetch(timeout=PATIENCE_SECONDS))
        assert np.array_equal(fetched, array_in(value_of(sender, number)))

    before, attacker.is_active = members(workers[0]), True
    with concurrent.futures.ThreadPoolExecutor(2 * HOSTS) as pool:
        sending, receiving = pool.map(send, range(HOSTS)), pool.map(receive, range(HOSTS))
        try:
            time.sleep(ATTACK_SECONDS)
            eventually(lambda: attacker.strikes >= 15, PATIENCE_SECONDS)
        finally:
            attacker.is_active = False
        sent, _ = list(sending), list(receiving)
    print(f"{attacker.strikes} strikes during {sum(sent)} exchanges")
    assert all(members(worker) == before for worker in workers)
    await_empty(workers[0])
    return min(sent)


class Trap:
    """Leaves a mark when it is unpickled."""

    def __init__(self, mark):
        self.mark = mark

    def __reduce__(self):
        return os.mkdir, (str(self.mark),)


@pytest.mark.parametrize("encrypts_values", [False, True])
@isolated
def test_a_capture_has_no_message_or_pickle_in_it(tmp_path, encrypts_values):
    def text(kind, nbytes):
        return (f"<{kind}>" * nbytes)[:nbytes]

    def array(kind, nbytes):
        return np.frombuffer(text(kind, nbytes).encode(), np.uint8)

    capture = Capture()
    sender, *receivers = Hosts(tmp_path, flags=["--encrypt-values"] * encrypts_values).workers
    record = np.zeros(1000, [("<a field's name>", "f8")])
    draft = sender.create(MB, np.uint8)
    draft.array[:] = array("created", MB)
    handles = [draft.seal(), sender.put(record), sender.put([sender.put(record)])]
    for nbytes in [100, 100_000, MB, 5 * MB]:
        handles += [sender.put(array("array", nbytes)), sender.put(text("pickle", nbytes))]
        handles.append(sender.put(text("bytes", nbytes).encode()))
    handles.append(sender.put({"in": array("buffer", MB)}))
    for receiver in receivers:
        sender.send(receiver.id, [{text("message", 100)}, text("long message", MB), *handles])
        receiver.fetch_many(receiver.recv(timeout=30).body[2:], timeout=30)
    assert sender.id in subprocess.check_output(
        [MOORINGS, "why", handles[0].id, "--node=/run/1.sock"], text=True
    )

    for kind in ["message", "long message", "pickle", "bytes", "buffer", "a field's name"]:
        assert not capture.shows(f"<{kind}>".encode()), kind
    for data in [b"numpy", sender.id.encode(), b"test_wire.py", (tmp_path / "secret").read_bytes()]:
        assert not capture.shows(data)
    assert capture.shows(b"moorings-node/"), "not even the handshakes were captured"
    assert capture.shows(b"<array>") == capture.shows(b"<created>") == (not encrypts_values)


@pytest.mark.parametrize("flags", [[], ["--encrypt-values"]], ids=["clear", "encrypted"])
@pytest.mark.parametrize("kind", ["flip", "inject", "replay", "relay"])
@isolated
def test_tampering_costs_only_logged_reconnections(tmp_path, kind, flags):
    attacker = Attacker(kind, 0.05, pickle.dumps(Trap(tmp_path / "mark")))
    hosts = Hosts(tmp_path, attacker, flags)
    assert exchange(hosts.workers, attacker) > 1
    assert not (tmp_path / "mark").exists()
    assert any("WARN" in line and "altered" in line for line in hosts.logs().splitlines())
    assert kind != "relay" or "the node that was dialed is not" in hosts.logs()
    assert all(node.poll() is None for node in hosts.nodes)


@isolated
def test_strangers_do_not_keep_out_members_that_must_keep_reconnecting(tmp_path):
    """They outnumber the node's descriptors, and the members' handshakes are slow."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    attacker = Attacker("cut", 0.3, delay_seconds=0.005)
    hosts = Hosts(tmp_path, attacker)
    strangers = [Strangers(address, 600) for address in hosts.addresses]
    assert exchange(hosts.workers, attacker) > 1
    print([each.opened for each in strangers], "connections from strangers")
    assert all(each.opened > 1200 for each in strangers)
    assert "ulimit" not in hosts.logs()


# In place of srun: one supervisor on each host, and each told to call the attacker's port.
LAUNCHER = """#!{python}
import subprocess, sys
*_, python, flag, m, module, host, port, directory = sys.argv
open("/run/port", "w").write(port)
supervisor = [python, flag, m, module, "{switch}", "{port}"]
for process in [subprocess.Popen([*it, *supervisor, f"/run/{{it[-1]}}"]) for it in {enter}]:
    process.wait()
"""


@pytest.mark.parametrize("kind", ["flip", "inject", "replay", "cut"])
@isolated
def test_a_jobs_orders_are_hidden_and_its_nodes_outlast_tampering(tmp_path, kind):
    def launcher():
        with open("/run/port") as port:
            return SWITCH, int(port.read())

    attacker = Attacker(kind, 0.1, b'{"stop": true}\n')
    enter, port = [add_host(number)[1] for number in range(HOSTS)], attacker.stand_before(launcher)
    srun = tmp_path / "srun"
    srun.write_text(LAUNCHER.format(python=sys.executable, switch=SWITCH, port=port, enter=enter))
    srun.chmod(0o755)
    capture = Capture(16)
    words = [MOORINGS, "run", f"--launcher={srun}", "--memory=512MiB", "sh", "-c", "echo; read _"]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    job = subprocess.Popen(words, env=os.environ | {"SLURM_JOB_NUM_NODES": str(HOSTS)}, **pipes)
    assert job.stdout.readline(), job.stderr.read()
    workers = [moorings.connect(f"/run/h{n}/node.sock", name=f"pilot{n}") for n in range(HOSTS)]
    eventually(lambda: len(members(workers[0])) == HOSTS)
    assert capture.shows(b"moorings-run/")
    assert not any(capture.shows(data) for data in [b"pilot", b'"ping"', b"--memory", b"10.9.0."])

    Strangers(launcher(), 200)
    assert exchange(workers, attacker) > 1
    _, errors = job.communicate(b"\n", timeout=60)
    assert job.returncode == 0 and b"has reconnected to the launcher" in errors
    assert not any(os.path.exists(f"/run/h{number}") for number in range(HOSTS))


@isolated
def test_one_forged_refusal_after_a_break_does_not_stop_a_jobs_node(tmp_path):
    def launcher():
        with open("/run/port") as port:
            return SWITCH, int(port.read())

    def pass_on_one_call():
        near = listener.accept()[0]
        in_background(Attacker("none", 0).join, near, launcher)
        return near

    enter, address = [add_host(0)[1]], (SWITCH, PORT)
    srun = tmp_path / "srun"
    srun.write_text(LAUNCHER.format(python=sys.executable, switch=SWITCH, port=PORT, enter=enter))
    srun.chmod(0o755)
    words = [MOORINGS, "run", f"--launcher={srun}", "--no-backups", "sh", "-c", "echo; read _"]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with socket.create_server(address) as listener:
        job = subprocess.Popen(words, env=os.environ | {"SLURM_JOB_NUM_NODES": "1"}, **pipes)
        call = pass_on_one_call()
        assert job.stdout.readline()
        worker = moorings.connect("/run/h0/node.sock")
        handle = worker.put(noise(MB, seed=1))
        call.shutdown(socket.SHUT_RDWR)
        until = time.monotonic() + REFUSED_SECONDS + 1
        while time.monotonic() < until:
            listener.accept()[0].close()
    time.sleep(0.5)
    with socket.create_server(address) as listener:
        listener.settimeout(10)
        pass_on_one_call()
    assert np.array_equal(handle.fetch(timeout=PATIENCE_SECONDS), noise(MB, seed=1))
    job.communicate(b"\n", timeout=60)
    assert job.returncode == 0
