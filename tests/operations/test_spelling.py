"""Settings as people type them, in the surroundings that sites have."""

import contextlib
import ctypes
import json
import platform
import struct
import subprocess
from pathlib import Path

import pytest

import moorings
from support import FOUND, MB, MOORINGS, command, eventually, leave_out, run_child, shared_bytes
from support.network import add_host, isolated, shell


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
