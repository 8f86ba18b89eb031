"""Settings, names and paths as people type them."""

import contextlib
import ctypes
import json
import platform
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import (
    FOUND,
    MB,
    MOORINGS,
    await_empty,
    command,
    demand,
    eventually,
    leave_out,
    noise,
    run_child,
    shared_bytes,
)
from support.network import add_host, isolated, shell
from support.open_bugs import must_not_raise


@pytest.fixture
def home(tmp_path_factory, monkeypatch):
    """Nothing may appear in the current directory."""
    home, here = tmp_path_factory.mktemp("h"), tmp_path_factory.mktemp("here")
    monkeypatch.setenv("HOME", str(home))
    monkeypatch.chdir(here)
    yield home
    assert not list(here.iterdir())


def make_secret(path):
    path.touch(0o600)
    path.write_text("0123456789abcdef")


@contextlib.contextmanager
def node(*flags, enter=()):
    words = [*enter, MOORINGS, "node", "--memory=64MiB", *flags]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.kill()


def test_a_tilde_means_home_to_a_node_and_its_workers(home, monkeypatch):
    make_secret(home / "secret")
    paths = ["--socket=~/sock", "--secret-file=~/secret", "--spill-directory=~/spill"]
    with node(*FOUND, "--listen=localhost:0", *paths):
        assert (home / "spill").is_dir()
        with moorings.connect("~/sock") as worker:
            assert Path(worker.address) == home / "sock"
        command("status", "--node=~/sock")
        monkeypatch.setenv("MOORINGS_NODE", "~/sock")
        moorings.connect().close()


def test_a_tilde_means_home_to_the_launchers(home):
    moorings.LocalCluster(1, log_directory=Path("~/a/logs/"), spill_directory="~").close()
    command("run", "--log-directory=~/b", "true")
    assert (home / "a/logs/node-0.log").exists() and (home / "b/node-0.log").exists()


@pytest.mark.parametrize("setting", ["log_directory", "spill_directory", "secret_file"])
@pytest.mark.parametrize("path, cause", [("~ann/x", "your own home"), ("s3://pail/x", "is a URL")])
def test_a_path_that_would_become_an_odd_folder_is_refused(home, setting, path, cause):
    with pytest.raises(moorings.Refused, match=cause):
        moorings.LocalCluster(1, **{setting: path})


def test_a_file_for_a_log_directory_is_refused(home):
    (home / "run.log").touch()
    with pytest.raises(moorings.Refused, match="it is a file"):
        moorings.LocalCluster(1, log_directory="~/run.log")


def test_a_relative_log_directory_stays_where_it_was(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with moorings.LocalCluster(1, log_directory="logs") as cluster:
        monkeypatch.chdir("/")
        cluster.add_node()
    assert (tmp_path / "logs/node-1.log").exists()


@pytest.mark.parametrize(
    "level, levels",
    [
        ("", {"INFO", "WARN"}),
        (" Info, ", {"INFO", "WARN"}),
        ("WARNING", {"WARN"}),
        ("error,moorings=Warning", {"WARN"}),
        ("critical", set()),
    ],
)
def test_log_levels_are_read_as_python_spells_them(start, monkeypatch, level, levels):
    monkeypatch.setenv("MOORINGS_LOG", level)
    log = start(1, memory="64MiB", job_memory=MB).nodes[0].log
    eventually(lambda: {line.split()[1] for line in log.read_text().splitlines()} == levels)


@pytest.mark.parametrize("level", ["verbose", "10", "info,moorings_daemon=loud"])
def test_an_unknown_log_level_is_refused(monkeypatch, level):
    monkeypatch.setenv("MOORINGS_LOG", level)
    with pytest.raises(moorings.Refused, match="MOORINGS_LOG.* is no level"):
        moorings.LocalCluster(1)


@isolated
def test_memory_above_the_limit_of_the_cgroup_is_refused(tmp_path):
    shell(f"mount -t tmpfs none /sys/fs/cgroup; echo {500 * MB} > /sys/fs/cgroup/memory.max")
    moorings.LocalCluster(1, memory=500 * MB).close()
    with pytest.raises(moorings.Refused, match="above the limit of 500.0 MiB"):
        moorings.LocalCluster(1, memory=501 * MB)


def debian_host(number, other):
    """Gives the words that run a command where the host's own name means loopback."""
    hosts = Path(f"/run/hosts{number}")
    hosts.write_text(f"127.0.1.1 h{number}\n10.9.0.{other + 1} h{other}\n")
    enter = f'hostname h{number} && mount --bind {hosts} /etc/hosts && exec "$@"'
    return [*add_host(number)[1], "unshare", "--mount", "--uts", "sh", "-c", enter, "sh"]


@pytest.mark.parametrize("wildcard", ["0.0.0.0", "[::]"])
@isolated
def test_a_name_that_means_loopback_is_refused_and_a_wildcard_works(tmp_path, wildcard):
    first, second = debian_host(1, 2), debian_host(2, 1)
    make_secret(Path("/run/secret"))
    flags = ["--secret-file=/run/secret", "--join=h1:7400"]
    words = [*first, MOORINGS, "node", *flags, "--listen=h1:7400"]
    done = subprocess.run(words, capture_output=True, text=True, timeout=30)
    assert done.returncode == 1 and "means loopback (127.0.1.1)" in done.stderr
    flags.append(f"--listen={wildcard}:7400")
    with (
        node(*flags, *FOUND, "--socket=/run/1.sock", enter=first),
        node(*flags, "--socket=/run/2.sock", enter=second),
    ):
        one, other = moorings.connect("/run/1.sock"), moorings.connect("/run/2.sock")
        one.send(other.id, one.put(bytes(MB)))
        assert other.recv(timeout=15).body.fetch() == bytes(MB)


@pytest.mark.parametrize(
    "flag, cause", [("--advertise=0.0.0.0:7400", "wildcard"), ("--join=c[1-2]:7400", "no range")]
)
def test_an_address_that_nobody_can_dial_is_refused(flag, cause):
    assert cause in command("node", "--listen=127.0.0.1:0", flag, check=False).stderr


def forget_advice_after_linux_4():
    """A seccomp filter, by which `madvise` gives EINVAL from MADV_COLD (20) on."""
    madvise = {"x86_64": 28, "aarch64": 233}[platform.machine()]
    load, equals, at_least, answer, allow, invalid = 0x20, 0x15, 0x35, 6, 0x7FFF_0000, 0x5_0016
    program = [
        (load, 0, 0, 0),  # The call's number.
        (equals, 0, 2, madvise),
        (load, 0, 0, 32),  # Its third argument.
        (at_least, 1, 0, 20),
        (answer, 0, 0, allow),
        (answer, 0, 0, invalid),
    ]
    filter_system_calls(program)


def filter_system_calls(program):
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in program))
    header = struct.pack("HP", len(program), ctypes.addressof(code))
    prctl, no_new_privileges, set_seccomp = ctypes.CDLL(None).prctl, 38, 22
    assert prctl(no_new_privileges, 1, 0, 0, 0) == prctl(set_seccomp, 2, header) == 0


def use_a_reserve_on_linux_4():
    forget_advice_after_linux_4()
    with moorings.LocalCluster(1, copies=1, memory=128 * MB, reserve=65 * MB) as cluster:
        assert shared_bytes(*cluster.nodes) >= 65 * MB
        value = bytes(range(256)) * 100_001
        assert moorings.connect(cluster.nodes[0].address).put(value).fetch() == value


def test_the_reserve_is_brought_in_before_linux_5_14():
    if platform.machine() not in ("x86_64", "aarch64"):
        leave_out("needs the number of madvise on this machine")
    run_child(use_a_reserve_on_linux_4)


def put_where_a_system_call_kills(number):
    load, equals, answer, allow, kill = 0x20, 0x15, 6, 0x7FFF_0000, 0x8000_0000
    checks = [(load, 0, 0, 0), (equals, 0, 1, number)]
    filter_system_calls([*checks, (answer, 0, 0, kill), (answer, 0, 0, allow)])
    with moorings.LocalCluster(2) as cluster:
        value = bytes(range(256)) * 40_000
        assert moorings.connect(cluster.nodes[0].address).put(value).fetch() == value


def test_a_worker_runs_under_a_filter_that_kills_for_a_protection_key():
    run_child(put_where_a_system_call_kills, 330)


def test_a_worker_and_its_node_run_under_a_filter_that_kills_for_sched_setattr():
    run_child(put_where_a_system_call_kills, 314)


# Names, paths and lists as people really type them.


@pytest.mark.parametrize("hosts", ["ebb flood neap", "ebb\nflood\nneap", "ebb,flood neap"])
def test_a_host_list_with_blanks_is_read_whole_or_refused(tmp_path, hosts):
    (mpirun := tmp_path / "mpirun").write_text(f"""#!/bin/sh
        [ "$1" = --version ] && exec echo "mpirun (Open MPI) 4.1.4"
        echo "$@" >{tmp_path}/asked; exit 1
    """)
    mpirun.chmod(0o755)
    done = command("run", f"--host-list={hosts}", f"--launcher={mpirun}", "true", check=False)
    if (asked := tmp_path / "asked").exists():
        assert "ebb" in asked.read_text()
        demand("neap" in asked.read_text(), asked.read_text())
    else:
        assert "hosts" in done.stderr


def test_why_escapes_a_workers_name(cluster, connect):
    with contextlib.suppress(moorings.Refused):
        handle = connect(cluster.nodes[0], "rank-0\x1b[2J\nopen ticket").put(bytes(100_000))
        said = command("why", handle.id, node=cluster.nodes[0]).stdout
        demand("\x1b" not in said and "\nopen ticket" not in said, repr(said))


def test_a_cluster_starts_though_tmpdir_is_long_only_in_bytes(start, connect, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/tmp") as parent:
        (folder := Path(parent, "расчёты_модели_океана_для_северной_атлантики")).mkdir()
        monkeypatch.setattr(tempfile, "tempdir", str(folder))
        with must_not_raise(moorings.Refused), start(2) as cluster:
            assert connect(cluster.nodes[0]).put(b"tide").fetch() == b"tide"


# With `--poll`, nodes and waiting workers spin, and all else is as it was.


def state(pid, thread):
    return Path(f"/proc/{pid}/task/{thread}/stat").read_text().rpartition(")")[2].split()[0]


def sleeps(pid, thread):
    status = Path(f"/proc/{pid}/task/{thread}/status").read_text()
    return int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])


@pytest.mark.parametrize("poll", [False, True])
def test_a_loop_and_a_waiting_worker_sleep_only_without_it(start, connect, poll):
    (node,) = start(1, copies=1, poll=poll).nodes
    worker, threads = connect(node), [(node.pid, node.pid), ("self", threading.get_native_id())]
    before = [sleeps(*thread) for thread in threads]
    for _ in range(100):
        worker.flush()
        worker.send(worker.id, None)
        worker.recv(timeout=30)
        with pytest.raises(moorings.Timeout):
            worker.recv(timeout=0.01)
    counts = [sleeps(*thread) - count for thread, count in zip(threads, before, strict=True)]
    assert [count < 50 for count in counts] == [poll, poll], counts


def test_values_of_every_size_are_exchanged_and_freed(start, connect):
    first, second = start(2, poll=True).nodes
    a, b = connect(first), connect(second, "b")
    for size in 0, 4096, 100_000, MB, 9 * MB:
        values = [noise(size) for _ in range(6)]
        for handle in [put.result() for put in [a.put_async(value) for value in values]]:
            with handle:
                a.send("b", handle)
        for value in values:
            with b.recv(timeout=30).body as handle:
                assert np.array_equal(handle.fetch(), value)
    await_empty(a)


def test_a_worker_that_waits_for_long_goes_to_sleep_and_is_woken(start, connect):
    (node,) = start(1, copies=1, poll=True).nodes
    worker, bodies = connect(node, "w"), []
    waiter = threading.Thread(target=lambda: bodies.append(worker.recv(timeout=60).body))
    waiter.start()
    time.sleep(1.5)
    eventually(lambda: state("self", waiter.native_id) == "S")
    connect(node).send("w", "late")
    waiter.join()
    assert bodies == ["late"]


def test_run_passes_it_to_its_nodes():
    source = (
        "import os, socket, struct; s = socket.socket(socket.AF_UNIX);"
        "s.connect(os.environ['MOORINGS_NODE']);"
        "pid = struct.unpack('3i', s.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0];"
        "print(open(f'/proc/{pid}/cmdline').read().split(chr(0)))"
    )
    assert "'--poll'" in command("run", "--poll", "--", sys.executable, "-c", source).stdout
