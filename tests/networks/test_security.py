"""What another user, or someone on the network, can do to real nodes."""

import concurrent.futures
import http.client
import os
import pickle
import resource
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from pathlib import Path
from subprocess import PIPE

import numpy as np
import pytest

import moorings
from moorings.run.channel import PING, Channel
from moorings.run.supervisor import REFUSED_SECONDS
from support import (
    FOUND,
    MB,
    MOORINGS,
    WrongAnswer,
    arbiter,
    await_empty,
    command,
    demand,
    eventually,
    noise,
    script,
)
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

NOBODY = 65534


def exchange_works(connect, first, second):
    sender, receiver, array = connect(first), connect(second), noise(MB)
    sender.send(receiver.id, sender.put(array, timeout=30))
    return (receiver.recv(timeout=30).body.fetch(timeout=30) == array).all()


@pytest.mark.parametrize(
    "listen, secret",
    [("0.0.0.0:0", None), ("[::]:0", None), ("0.0.0.0:0", ""), ("0.0.0.0:0", "hunter2\n")],
)
def test_a_node_does_not_listen_beyond_loopback_without_a_good_secret(tmp_path, listen, secret):
    words = ["node", "--listen", listen, *FOUND]
    if secret is not None:
        (tmp_path / "secret").touch(0o600)
        (tmp_path / "secret").write_text(secret)
        words += ["--secret-file", tmp_path / "secret"]
    done = command(*words, "--socket", tmp_path / "socket", check=False)
    assert done.returncode == 1 and "secret" in done.stderr and not done.stdout


@pytest.mark.parametrize("secret", [None, "another secret altogether"])
def test_a_node_with_the_wrong_secret_gets_nothing(start, connect, tmp_path, secret):
    """It has the cluster's address, as a node that was given the wrong file would."""
    cluster = start(2, carry_limit=1)
    member = connect(cluster.nodes[0])
    with member.put(noise(MB)) as handle:
        ticket = member.dumps(handle)
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text(secret or "")
    with pytest.raises(moorings.Refused, match="--secret-file"):
        cluster.add_node(secret_file=secret and tmp_path / "secret")

    stats = member.stats()
    assert set(stats["hosts"]) == {node.id for node in cluster.nodes}
    assert member.loads(ticket).nbytes == MB and exchange_works(connect, *cluster.nodes)


@pytest.mark.parametrize("mode", [0o640, 0o604, 0o620])
def test_a_secret_file_that_is_open_to_others_is_refused(start, tmp_path, mode):
    (secret := tmp_path / "secret").write_text(os.urandom(32).hex())
    secret.chmod(mode)
    with pytest.raises(moorings.Refused, match="open to other users.*chmod 600"):
        start(1, secret_file=secret)


def test_nodes_that_are_given_no_secret_share_the_users_own(start, connect, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "mine"))
    with arbiter(tmp_path) as founder:
        first, second = start(4, join=founder.listen), start(1, join=founder.listen)
        assert first.secret_file == second.secret_file == tmp_path / "mine/moorings/secret"
        assert first.secret_file.stat().st_mode & 0o77 == 0
        assert exchange_works(connect, second.nodes[0], first.nodes[0])

        monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "theirs"))
        with pytest.raises(moorings.Refused, match="its secret differs"):
            start(1, join=founder.listen)


@pytest.mark.parametrize("encrypts", [False, True])
def test_a_node_that_disagrees_about_encrypting_values_refuses_to_join(start, connect, encrypts):
    cluster = start(2, encrypt_values=encrypts)
    with pytest.raises(moorings.Refused, match="--encrypt-values: give it to every node"):
        cluster.add_node(encrypt_values=not encrypts)
    assert len(connect(cluster.nodes[0]).stats()["hosts"]) == 2
    assert exchange_works(connect, *cluster.nodes)


def as_another_user(attempt):
    """What the function returns or raises, in a process of another user."""
    if os.geteuid() != 0:
        pytest.skip("only root can become another user")
    reading, writing = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.setgroups([])
            os.setgid(NOBODY)
            os.setuid(NOBODY)
            os.write(writing, repr(attempt()).encode())
        except Exception as error:
            os.write(writing, repr(error).encode())
        finally:
            os._exit(0)
    os.close(writing)
    os.waitpid(child, 0)
    with open(reading) as outcome:
        return outcome.read()


def test_another_user_cannot_attach(cluster):
    def knock():
        with socket.socket(socket.AF_UNIX) as stream:
            stream.connect(node.address)
            return socket.recv_fds(stream, 1000, 4)[:2]

    node = cluster.nodes[0]
    assert "PermissionError" in as_another_user(knock)
    # Neither end relies on the files' modes.
    cluster.directory.chmod(0o777)
    assert "PermissionError" in as_another_user(knock)
    os.chmod(node.address, 0o777)
    assert as_another_user(knock).endswith("this node is another user's; start your own\", [])")
    assert "is user 0's" in as_another_user(lambda: moorings.connect(node.address))


def test_another_user_cannot_read_the_memory_or_the_secret(cluster, a):
    handle, pid = a.put(noise(MB)), cluster.nodes[0].pid
    descriptors = [f"/proc/{pid}/fd/{name}" for name in os.listdir(f"/proc/{pid}/fd")]
    memory = [path for path in descriptors if os.path.realpath(path).startswith("/memfd:")]
    assert any(handle.fetch()[:64].tobytes() in head(path) for path in memory)
    for path in [*memory, f"/proc/{pid}/mem", cluster.secret_file]:
        assert "PermissionError" in as_another_user(lambda path=path: head(path))
    assert "/dev/shm" not in head(f"/proc/{pid}/maps").decode()


def head(path):
    with open(path, "rb") as file:
        return file.read(4 * MB)


@pytest.mark.parametrize("theirs", ["directory", "link"])
def test_a_node_refuses_to_listen_in_another_users_directory(tmp_path, theirs):
    if os.geteuid() != 0:
        pytest.skip("needs root, to be two users")
    folder = tmp_path / "sockets"
    folder.mkdir() if theirs == "directory" else folder.symlink_to(tmp_path)
    os.lchown(folder, NOBODY, NOBODY)
    words = ["node", "--listen=127.0.0.1:0", "--memory=16MiB", f"--socket={folder}/node.sock"]
    done = command(*words, *FOUND, check=False)
    assert done.returncode != 0 and f"belongs to user {NOBODY}" in done.stderr
    assert not (folder / "node.sock").exists()


# Another user of a host can neither watch a cluster nor hide its node.


def test_another_user_cannot_read_the_page_on_loopback(start):
    def visit(query=""):
        connection = http.client.HTTPConnection(page.hostname, page.port)
        connection.request("GET", "/metrics" + query)
        return connection.getresponse().status

    page = urllib.parse.urlsplit(start(2, http=True).nodes[0].page)
    visit()  # The other user may be unable to import what this needs.
    demand((status := as_another_user(visit)) != "200", "it was served")
    assert status in ("401", "403")
    token = urllib.request.urlopen(page.geturl() + "token").read().decode()
    assert (visit(), as_another_user(lambda: visit(f"?token={token}"))) == (200, "200")


ANOTHERS = pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3883")


@pytest.mark.parametrize("is_own", [True, pytest.param(False, marks=ANOTHERS)])
def test_a_node_does_not_listen_where_anyone_can_move_its_directory(short_path, is_own):
    (folder := short_path / "a" / "b").mkdir(parents=True)
    folder.parent.chmod(0o777)
    if not is_own:
        if os.geteuid() != 0:
            pytest.skip("only root can give a directory away")
        os.chown(folder.parent, NOBODY, NOBODY)
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", "--memory=16MiB", *FOUND]
    with subprocess.Popen([*words, f"--socket={folder}/s"], stdout=PIPE, stderr=PIPE) as node:
        is_ready = node.stdout.readline()
        node.kill()
        demand(not is_ready, "it listens there")
        assert bytes(folder.parent) in node.stderr.read()


@pytest.fixture
def short_path():
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)


# What someone on the network can do to real nodes, each in a network namespace of its own.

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
    for data in [
        b"numpy",
        sender.id.encode(),
        b"test_security.py",
        (tmp_path / "secret").read_bytes(),
    ]:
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


# What `moorings run` gives its launcher serves only for the start.

# Stands in for mpirun. It notes what Open MPI would forward, and where its host is to call.
FORWARDING_LAUNCHER = """#!{python}
import os, subprocess, sys
from moorings.run.supervisor import PING, call
if "--version" in sys.argv:
    sys.exit(print("mpirun (Open MPI) 5.0.0"))
(token,) = (value for name, value in os.environ.items() if name.startswith("OMPI_MOORINGS"))
command = sys.argv[sys.argv.index("-n") + 2 :]
port = command[command.index("127.0.0.1") + 1]
with open(sys.argv[0] + ".forwarded", "w") as file:
    print(token, port, file=file)
if {calls_too}:
    channel = call(("127.0.0.1", int(port)), token, 0, 20)
    channel.send(PING)
    channel.receive()
sys.exit(subprocess.call(command))
"""
JOB = "import os, sys; os.dup2(1, 2); os.execv(sys.argv[1], sys.argv[1:])"


def job(folder, calls_too):
    launcher = folder / "mpirun"
    launcher.write_text(FORWARDING_LAUNCHER.format(python=sys.executable, calls_too=calls_too))
    launcher.chmod(0o700)
    words = ["--host-list=localhost", "--interface=lo", f"--launcher={launcher}", "--no-backups"]
    words += [f"--directory={folder}", "--", "sh", "-c", "echo running; cat"]
    return script(JOB, MOORINGS, "run", *words)


def ping(port, key):
    with socket.create_connection(("127.0.0.1", int(port))) as stream:
        channel = Channel(stream, key, accepted=False)
        channel.shake_hands()
        channel.send(PING)
        return channel.receive()


def test_what_the_launcher_forwarded_opens_nothing_once_the_job_runs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("t")
    with job(folder, calls_too=False) as process:
        assert process.stdout.readline() == "running\n"
        token, port = (folder / "mpirun.forwarded").read_text().split()
        (secret,) = (file.read_text() for file in folder.glob("moorings-*/secret"))
        assert token != secret and ping(port, secret) == PING
        with pytest.raises(ConnectionError):
            ping(port, token)
        process.communicate(timeout=60)
        assert process.returncode == 0


def test_one_caller_more_than_there_are_hosts_fails_the_start(tmp_path_factory):
    with job(tmp_path_factory.mktemp("t"), calls_too=True) as process:
        output = process.communicate(timeout=60)[0]
        assert process.returncode == 125 and "running" not in output
        assert "more callers have the job's token" in output
