"""`moorings run`, on this machine and across hosts that a real mpirun reaches."""

import contextlib
import os
import pty
import resource
import signal
import socket
import subprocess
import sys
import textwrap
import time
import venv
from pathlib import Path
from socket import create_connection

import psutil
import pytest

import moorings
from moorings._launch._cluster import known_to
from moorings._launch._node_command import announce_death
from moorings.run.supervisor import ANSWER_SECONDS, REFUSED_SECONDS
from support import MB, MOORINGS, all_processes, arbiter_of, demand, eventually, is_gone, leave_out
from support.faults import Saved, paused
from support.network import isolated, shell
from support.toolchain import MPI_SETTINGS, need

HOSTS = ["ahoy", "belay", "capstan"]

WAITER = """
    import os, select, signal, sys
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, lambda number, _: os.write(1, b"signal %d\\n" % number))
    print(os.environ["MOORINGS_NODE"], os.getpid(), flush=True)
    # Python would sit on a signal that came just before a blocking read.
    while not select.select([0], [], [], 0.02)[0]:
        pass
    sys.exit(int(input()))
"""


def python(source):
    return [sys.executable, "-c", textwrap.dedent(source)]


@contextlib.contextmanager
def launched(*words, **options):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([MOORINGS, "run", *words], text=True, **pipes | options) as process:
        try:
            yield process
        finally:
            process.kill()


def run(*words):
    with launched(*words) as process:
        output, errors = process.communicate(timeout=120)
    return process.returncode, output, errors


def descendants(process):
    return psutil.Process(process.pid).children(recursive=True)


def living(process):
    """The names of its descendants."""
    found = all_processes("name")
    ours = descendants(process)
    return [it.info["name"] for it in found if it in ours]


@pytest.fixture
def hosts(tmp_path_factory, monkeypatch):
    """The options for three hosts, each with a name and a directory for sockets of its own.

    mpirun reaches them through a script that stands in for ssh, and clears the environment as ssh
    does. They all talk over loopback.
    """
    need("mpirun")
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode:
        leave_out("needs user namespaces")
    base = tmp_path_factory.mktemp("t")
    for name in ["here", *HOSTS]:
        (base / name).mkdir()
    (base / "enter").write_text(
        f"""#!/bin/sh
        exec env -i PATH="$PATH" HOME="$HOME" TMPDIR={base}/$1 \\
            unshare --map-root-user --mount --uts \\
            sh -c 'hostname $0 && mount --bind {base}/$0 {base}/here && eval "$*"' "$@"
        """
    )
    (base / "enter").chmod(0o755)
    remote = {"OMPI_MCA_plm_rsh_agent": f"{base}/enter", "OMPI_MCA_plm_rsh_no_tree_spawn": "1"}
    # The names are not in DNS, and need not be.
    remote["OMPI_MCA_if_base_do_not_resolve"] = "1"
    for name, value in (MPI_SETTINGS | remote).items():
        monkeypatch.setenv(name, value)
    yield ["--host-list", ",".join(HOSTS), "--interface", "lo", "--directory", base / "here"]
    eventually(lambda: not list(base.glob("*/moorings-*")))


@pytest.fixture(params=["one machine", "three hosts"])
def where(request):
    return request.getfixturevalue("hosts") if request.param == "three hosts" else ["--hosts", "2"]


def test_one_host_says_that_it_keeps_no_backups():
    program = "import moorings; print(bytes(moorings.connect().put(b'tide').fetch()))"
    code, output, errors = run("--", *python(program))
    assert (code, output) == (0, "b'tide'\n") and "NO BACKUPS" in errors
    assert run("--no-backups", "true") == (0, "", "")


def test_several_hosts_on_one_machine_keep_backups():
    program = """
        import os, moorings
        workers = [moorings.connect(node) for node in os.environ["MOORINGS_NODES"].split(":")]
        handle = workers[0].put(bytes(1000))
        print(len(workers), workers[2].stats()["stored_bytes"] >= 2000)
    """
    assert run("--hosts", "3", "--", *python(program)) == (0, "3 True\n", "")


@pytest.mark.parametrize(
    "words, code",
    [
        (["sh", "-c", "exit 7"], 7),
        (["sh", "-c", "kill -KILL $$"], 137),
        (["sh", "-c", "kill -PIPE $$"], 141),
        (["--", "no-such-command"], 127),
        (["--memory", "plenty", "true"], 125),
        ([], 2),
    ],
)
def test_the_exit_code_is_the_commands(words, code):
    assert run(*words)[0] == code


def test_signals_reach_the_command_and_the_cluster_lasts_until_it_ends(where):
    with launched(*where, "--", *python(WAITER)) as launcher:
        socket, _ = launcher.stdout.readline().split()
        started = descendants(launcher)
        for number in (signal.SIGINT, signal.SIGUSR1, signal.SIGTERM):
            launcher.send_signal(number)
            assert launcher.stdout.readline() == f"signal {number}\n"
        assert not any(is_gone(process.pid) for process in started if process.name() == "moorings")
        launcher.communicate("3\n", timeout=60)
    assert launcher.returncode == 3 and not os.path.exists(os.path.dirname(socket))
    eventually(lambda: all(is_gone(process.pid) for process in started))


def test_ctrl_c_at_a_terminal_reaches_the_command_once():
    ours, theirs = pty.openpty()
    words = ["setsid", "--ctty", "--wait", MOORINGS, "run", "--", *python(WAITER)]
    with (
        subprocess.Popen(words, stdin=theirs, stdout=subprocess.PIPE, text=True) as launcher,
        open(ours, "wb", buffering=0) as keyboard,
    ):
        os.close(theirs)
        launcher.stdout.readline()
        for _ in range(20):
            keyboard.write(b"\x03")
            assert launcher.stdout.readline() == "signal 2\n"
        keyboard.write(b"0\n")
        assert launcher.stdout.read() == ""


def test_a_killed_launcher_leaves_no_node(where):
    with launched(*where, "--", *python(WAITER)) as launcher:
        socket, command = launcher.stdout.readline().split()
        started = descendants(launcher)
        launcher.kill()
        os.kill(int(command), signal.SIGKILL)
        eventually(lambda: all(is_gone(process.pid) for process in started), 30)
    assert not os.path.exists(socket)


@pytest.mark.slow
def test_a_job_carries_on_after_all_of_it_was_suspended(hosts):
    program = """
        import os, select, moorings
        worker = moorings.connect()
        first = worker.put(bytes(1 << 20))
        print(flush=True)
        while not select.select([0], [], [], 0.001)[0]:
            worker.put(os.urandom(1 << 20), timeout=5).drop()
        print(first.fetch(timeout=5) == bytes(1 << 20), len(worker.stats()["hosts"]))
    """
    words = ["--expel-after", "4", "--", "mpirun", "-n", "1", "--host", HOSTS[0], *python(program)]
    with launched(*hosts, *words) as launcher:
        launcher.stdout.readline()
        # What mpirun starts on other hosts is no descendant of it.
        folders = [str(hosts[-1].with_name(host)) for host in HOSTS]
        everyone = all_processes("environ")
        remote = [p for p in everyone if (p.info["environ"] or {}).get("TMPDIR") in folders]
        assert sum(process.name() == "moorings" for process in remote) == len(HOSTS)
        with paused(launcher.pid, *(process.pid for process in descendants(launcher) + remote)):
            time.sleep(10)
        time.sleep(5)
        output, errors = launcher.communicate("\n", timeout=60)
    assert (launcher.returncode, output) == (0, "True 3\n"), errors


def test_ranks_on_every_host_find_their_node_and_outlive_anothers(hosts):
    program = """
        import os, socket, time, moorings, pytest
        rank, host = int(os.environ["OMPI_COMM_WORLD_RANK"]), socket.gethostname()
        worker = moorings.connect(name=f"rank/{rank}")
        if rank == 0:
            handle = worker.put(host.encode() * 100_000)
            worker.send("rank/1", handle)
            worker.send("rank/2", handle)
            worker.flush()
            with socket.socket(socket.AF_UNIX) as probe:
                probe.connect(os.environ["MOORINGS_NODE"])
                node = probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
            os.kill(node, 9)
        else:
            handle = worker.recv(timeout=60).body
            with pytest.raises(moorings.Refused, match="belongs to worker"):
                moorings.connect(name=f"rank/{rank}")
            while len(worker.stats()["hosts"]) > 2:
                time.sleep(0.1)
            assert handle.fetch() == b"ahoy" * 100_000 == worker.put(handle.fetch()).fetch()
        os.write(1, f"{host}:{worker.id.split('-')[1].split('.')[0]}\\n".encode())
    """
    # With a variable of the user's own, which rules out Open MPI's simpler way to pass ours on.
    mpirun = ["mpirun", "--host", ",".join(HOSTS), "-x", "PATH"]
    code, output, errors = run(*hosts, "--expel-after", "5", "--", *mpirun, *python(program))
    assert code == 0, errors
    names, nodes = zip(*(line.split(":") for line in output.split()), strict=True)
    assert sorted(names) == HOSTS and len(set(nodes)) == 3
    assert "the node on ahoy has stopped" in errors


def test_the_other_hosts_are_told_that_a_node_which_has_ended_is_dead(hosts):
    """Otherwise its only copy would be unavailable for good, and never lost."""
    program = """
        import os, socket, moorings, pytest
        rank = int(os.environ["OMPI_COMM_WORLD_RANK"])
        worker = moorings.connect(name=f"rank/{rank}")
        if rank == 0:
            worker.send("rank/1", worker.put(bytes(100_000)))
            worker.flush()
            with socket.socket(socket.AF_UNIX) as probe:
                probe.connect(os.environ["MOORINGS_NODE"])
                os.kill(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED), 9)
        elif rank == 1:
            handle = worker.recv(timeout=60).body
            while len(worker.stats()["hosts"]) > 2:
                pass
            with pytest.raises(moorings.ValueLost):
                handle.fetch(timeout=10)
    """
    mpirun = ["mpirun", "--host", ",".join(HOSTS)]
    code, _, errors = run(*hosts, "--copies", "1", "--", *mpirun, *python(program))
    assert code == 0, errors


@pytest.mark.slow
def test_a_death_is_told_again_if_the_other_node_was_paused():
    program = """
        import os, signal, sys, time, moorings, psutil
        launcher, sockets = psutil.Process(os.getppid()), os.environ["MOORINGS_NODES"].split(":")
        running = launcher.children(recursive=True)
        paused, killed = (next(p for p in running if it in p.cmdline()) for it in sockets)
        worker = moorings.connect(sockets[0])
        worker.publish("checkpoint", b"day 7")
        paused.suspend()
        killed.kill()
        while not (orders := [p for p in launcher.children() if "--dead" in p.cmdline()]):
            time.sleep(0.05)
        while orders[0].is_running():
            time.sleep(0.05)
        paused.resume()
        deadline = time.monotonic() + 20
        while (stats := worker.stats())["absent"] or len(stats["hosts"]) > 1:
            assert time.monotonic() < deadline, "the node was never told"
        assert worker.lookup("checkpoint") == b"day 7"
    """
    code, _, errors = run("--hosts", "2", "--", *python(program))
    assert code == 0, errors


def test_a_death_is_not_told_again_once_another_node_has_that_address(start):
    """It would be taken for dead as soon as it paused."""
    asked, successor = start(2).nodes
    assert announce_death(successor.listen, asked.address)
    assert successor.id in known_to(asked)


def test_a_job_lists_more_names_than_fit_in_a_page():
    program = """
        import moorings
        worker = moorings.connect()
        names = ["ensemble/" + "aé😀\\uffff"[n % 4] + str(n) for n in range(1100)]
        for name in names:
            worker.publish(name, 1)
        for name in names[::11]:
            assert worker.unpublish(name)
        assert worker.published() == sorted(set(names) - set(names[::11]))
    """
    assert run("--no-backups", "--", *python(program)) == (0, "", "")


def test_the_secret_is_on_no_command_line_and_hidden_from_the_command(hosts):
    with launched(*hosts, "--", *python(WAITER)) as launcher:
        _, command = launcher.stdout.readline().split()
        files = list(hosts[-1].parent.glob("*/moorings-*/secret"))
        (secret,) = {file.read_text() for file in files}
        assert len(files) == 3 and all(file.parent.stat().st_mode & 0o77 == 0 for file in files)
        assert not any(secret in str(process.cmdline()) for process in descendants(launcher))
        assert secret not in str(psutil.Process(int(command)).environ())
        launcher.communicate("0\n", timeout=60)


@pytest.mark.parametrize(
    "mistake, advice",
    [(["--memory", "plenty"], "--memory"), (["--interface", "nonesuch0"], "the interfaces are lo")],
)
def test_a_cluster_that_cannot_start_says_why_and_runs_nothing(hosts, mistake, advice):
    code, output, errors = run(*hosts, *mistake, "--", "echo", "ran")
    assert (code, output) == (125, "") and advice in errors


def test_a_launcher_that_fails_is_not_waited_for(monkeypatch):
    monkeypatch.setenv("SLURM_JOB_NUM_NODES", "2")
    code, _, errors = run("--launcher", "false", "--interface", "lo", "--", "true")
    assert code == 125 and "0 of 2 hosts" in errors


def test_a_warning_to_every_process_of_a_job_leaves_its_values(where):
    program = """
        import signal, moorings
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        signal.signal(signal.SIGUSR2, signal.SIG_IGN)
        handle = moorings.connect().put(bytes(1 << 20))
        print(flush=True)
        input()
        print(len(handle.fetch(timeout=10)))
    """
    on_a_host = ["mpirun", "-n", "1", "--host", HOSTS[0]] if "--host-list" in where else []
    with launched(*where, "--", *on_a_host, *python(program)) as launcher:
        launcher.stdout.readline()
        for process in descendants(launcher):
            if process.name().startswith(("moorings", "python")):
                process.send_signal(signal.SIGUSR1)
                process.send_signal(signal.SIGUSR2)
        time.sleep(1)
        output, errors = launcher.communicate("\n", timeout=60)
    assert output == f"{1 << 20}\n", errors


def test_a_job_ends_though_its_starter_ignores_the_ends_of_children():
    def ignore():
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)

    with launched("--no-backups", "sh", "-c", "sleep 0.5; exit 7", preexec_fn=ignore) as launcher:
        assert launcher.wait(30) == 7


# In place of srun: three supervisors, each with a directory of its own.
SRUN = """#!{python}
import subprocess, sys
*supervisor, host, port, directory, interface = sys.argv[sys.argv.index("--export=ALL") + 1 :]
open("{base}/port", "w").write(port)
hosts = [[*supervisor, host, port, f"{base}/{{n}}", interface] for n in range(3)]
for process in [subprocess.Popen(words) for words in hosts]:
    process.wait()
"""


@contextlib.contextmanager
def job_in(base, *options):
    """Gives the launcher, its port and its nodes' sockets."""
    (base / "srun").write_text(SRUN.format(python=sys.executable, base=base))
    (base / "srun").chmod(0o755)
    words = [f"--launcher={base}/srun", "--interface=lo", "--memory=64MiB", "sh", "-c", "echo; cat"]
    with launched(*options, *words, env=os.environ | {"SLURM_JOB_NUM_NODES": "3"}) as launcher:
        assert launcher.stdout.readline(), launcher.stderr.read()
        yield launcher, int((base / "port").read_text()), sorted(base.glob("?/node.sock"))


def ports_of(launcher, port):
    """Its own and its arbiter's, as nft takes them."""
    listening = (it for it in arbiter_of(launcher).net_connections() if it.status == "LISTEN")
    return f"'{{ {port}, {next(listening).laddr.port} }}'"


def refuse_calls_to(port, verdict="reject"):
    need("nft")
    shell(f"""
        nft add table inet cut
        nft add chain inet cut in '{{ type filter hook input priority 0; }}'
        nft add rule inet cut in tcp dport {port} {verdict}
    """)


@pytest.mark.slow
@isolated
def test_nodes_keep_their_values_while_the_launchers_port_refuses_them(tmp_path):
    with job_in(Path("/run")) as (launcher, port, nodes):
        saved = Saved.put(moorings.connect(nodes[0]), MB)
        refuse_calls_to(ports_of(launcher, port))
        time.sleep(ANSWER_SECONDS + REFUSED_SECONDS + 4)
        shell("nft delete table inet cut")
        assert all(node.exists() for node in nodes)
        saved.check()
        moorings.connect(nodes[1], name="claimed through the arbiter")
        launcher.communicate("", timeout=60)
    assert launcher.returncode == 0 and not any(node.parent.exists() for node in nodes)


@pytest.mark.slow
@isolated
def test_nodes_have_the_log_soon_after_a_cut_that_dropped_packets(tmp_path):
    """By then Linux leaves 8 s between two tries of one call, for which a host can be expelled."""
    with job_in(Path("/run")) as (launcher, port, nodes):
        worker = moorings.connect(nodes[0])
        refuse_calls_to(ports_of(launcher, port), "drop")
        time.sleep(ANSWER_SECONDS + 12.5)
        shell("nft delete table inet cut")
        assert worker.published(timeout=4) == []
        launcher.communicate("", timeout=60)


@pytest.mark.slow
@isolated
def test_nodes_have_the_log_again_though_each_dial_takes_a_second(tmp_path):
    with job_in(Path("/run")) as (launcher, port, nodes):
        worker = moorings.connect(nodes[0])
        refuse_calls_to(port := ports_of(launcher, port), "drop")
        time.sleep(ANSWER_SECONDS + 2)
        # The first packet of each new connection is lost.
        shell(f"""
            nft add set inet cut tried '{{ type inet_service; flags dynamic; size 65535; }}'
            nft flush chain inet cut in
            nft add rule inet cut in tcp dport {port} tcp sport @tried accept
            nft add rule inet cut in tcp dport {port} add @tried '{{ tcp sport }}' drop
        """)
        assert worker.published(timeout=15) == []
        launcher.communicate("", timeout=60)


@isolated
def test_nodes_stop_when_all_that_started_them_is_killed(tmp_path):
    with job_in(Path("/run")) as (launcher, _, nodes):
        children = psutil.Process(launcher.pid).children()
        with paused(launcher.pid, *(child.pid for child in children)):
            for process in launcher, *children:
                process.kill()
        eventually(lambda: not any(node.parent.exists() for node in nodes), 30)


@isolated
def test_a_launcher_answers_again_after_a_moment_without_threads(tmp_path):
    with job_in(Path("/run")) as (launcher, port, nodes):
        # Too little for a thread's stack. Unlike a limit on processes, this binds root too.
        usual = resource.prlimit(launcher.pid, resource.RLIMIT_AS)
        tight = psutil.Process(launcher.pid).memory_info().vms + MB
        resource.prlimit(launcher.pid, resource.RLIMIT_AS, (tight, usual[1]))
        with create_connection(("127.0.0.1", port)):
            time.sleep(1)
        resource.prlimit(launcher.pid, resource.RLIMIT_AS, usual)
        with paused(launcher.pid):  # So that every supervisor calls again.
            time.sleep(ANSWER_SECONDS + 2)
        worker = moorings.connect(nodes[0])
        nodes_at(launcher, nodes[1:2])[0].kill()
        # Only the launcher's word can have it expelled so soon.
        eventually(lambda: len(worker.stats()["hosts"]) == 2)


def nodes_at(launcher, sockets):
    flags = {f"--socket={socket}" for socket in sockets}
    return [process for process in descendants(launcher) if flags & set(process.cmdline())]


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_a_node_that_ends_with_its_supervisor_is_said_to_be_dead(tmp_path_factory, ending):
    with job_in(tmp_path_factory.mktemp("t"), "--expel-after=6") as (launcher, _, nodes):
        worker = moorings.connect(nodes[0])
        worker.publish("checkpoint", worker.put(b"day 7" * MB))
        for node in nodes_at(launcher, nodes[1:]):
            node.parent().send_signal(ending)
        eventually(lambda: len((it := worker.stats())["hosts"]) == 1 and not it["absent"], 30)
        assert worker.lookup("checkpoint").fetch() == b"day 7" * MB
        launcher.communicate("", timeout=60)


def test_a_node_that_outlives_its_supervisor_is_not_yet_said_to_be_dead(tmp_path_factory):
    with job_in(tmp_path_factory.mktemp("t"), "--expel-after=3") as (launcher, _, nodes):
        worker = moorings.connect(nodes[0])
        _kept = worker.put(bytes(MB))
        others = nodes_at(launcher, nodes[1:])
        with paused(*(node.pid for node in others)):
            for node in others:
                node.parent().kill()
            eventually(lambda: len(worker.stats()["hosts"]) == 1, 30)
            time.sleep(2)
            assert worker.stats()["absent"]
        eventually(lambda: not worker.stats()["absent"], 30)
        launcher.communicate("", timeout=60)


# Ctrl-C reaches all of a command's own group.


def scene(control=False):
    source = f"import os; {control} or os.setpgrp(); os.system('echo; exec sleep 9')"
    words = [
        "setsid",
        "--ctty",
        "env",
        "--default-signal=INT",
        MOORINGS,
        "run",
        "--hosts=2",
        "--memory=32MiB",
    ]
    ours, theirs = pty.openpty()
    try:
        with subprocess.Popen(
            [*words, sys.executable, "-c", source], stdin=theirs, stdout=subprocess.PIPE
        ) as job:
            assert job.stdout.readline()
            began = time.monotonic()
            os.write(ours, b"\x03")
    finally:
        os.close(ours)
        os.close(theirs)
    return "the job ran to its end" if time.monotonic() - began > 7 else None


def test_ctrl_c_reaches_all_of_a_commands_own_group():

    wrong = scene()
    demand(not wrong, wrong)


# A job whose command leaves the process group of `moorings run`.
def test_ctrl_c_reaches_a_command_that_has_its_own_process_group():
    ours, theirs = pty.openpty()
    words = ["setsid", "--ctty", "env", "--default-signal=INT", MOORINGS, "run", "--hosts=1"]
    words += ["timeout", "60", "sh", "-c", "echo; exec sleep 60"]
    with subprocess.Popen(words, stdin=theirs, stdout=subprocess.PIPE) as job:
        try:
            assert job.stdout.readline()
            os.write(ours, b"\x03")
            assert job.wait(8) == 128 + signal.SIGINT
        finally:
            job.terminate()
            os.close(ours)
            os.close(theirs)


# A node that dies after the `moorings` command has been replaced under its job.
def test_a_job_tells_of_a_death_though_its_command_has_been_replaced(tmp_path):
    venv.create(tmp_path, symlinks=True)
    (command := tmp_path / "bin/moorings").symlink_to(MOORINGS)
    words = [tmp_path / "bin/python", "-m", "moorings.run", "--hosts=2", "--expel-after=3"]
    words += ["--memory=64MiB", "sh", "-c", "echo $MOORINGS_NODES; cat"]
    variables, pipe = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}, subprocess.PIPE
    with subprocess.Popen(words, env=variables, stdin=pipe, stdout=pipe, text=True) as job:
        stays, dies = job.stdout.readline().strip().split(os.pathsep)
        command.unlink()
        command.symlink_to("/bin/false")  # The nodes would refuse another release's.
        with moorings.connect(stays) as worker, socket.socket(socket.AF_UNIX) as probe:
            worker.publish("day", 1)
            probe.connect(dies)
            psutil.Process(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)).kill()
            eventually(lambda: len(worker.stats()["hosts"]) == 1)
            time.sleep(6)
            demand(not (absent := worker.stats()["absent"]), absent)


# `moorings run` with a standard error that can't be written.
def test_the_exit_code_is_the_commands_though_the_log_is_full(monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    with open("/dev/full", "w") as log:
        code = subprocess.run([MOORINGS, "run", "--hosts=1", "true"], stderr=log).returncode
    demand(code == 0, code)
