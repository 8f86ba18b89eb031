"""What the tests share: waiting, child processes, and memory as the operating system counts it."""

import atexit
import contextlib
import json
import multiprocessing
import os
import re
import socket
import subprocess
import sys
import tempfile
import textwrap
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

ROOT = Path(__file__).parents[2]
MOORINGS = Path(sys.executable).with_name("moorings")
MB = 1 << 20
RECLAIM_SECONDS = 15
# What a node may keep once it has been idle for 10 s.
WARM_POOL_BYTES = 16 * MB
# Long enough that a wrongly released value would have been freed.
SETTLE_SECONDS = 1.5


def control_groups(controller, membership=Path("/proc/self/cgroup"), root=Path("/sys/fs/cgroup")):
    """The folders of this process's group and of those above it, in either version of cgroups."""
    for line in membership.read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            for level in (Path(group), *Path(group).parents):
                yield root / controllers / level.relative_to("/")


def limit_in(folder, *names):
    """The positive numbers in those of the files that exist. No limit is written "max" or -1."""
    words = " ".join((folder / n).read_text() for n in names if (folder / n).exists()).split()
    return [int(word) for word in words if word.isdigit()]


def available_cores(**where):
    """A container's quota does not show in the cores that a process may run on."""
    names = "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"
    limits = (limit_in(folder, *names) for folder in control_groups("cpu", **where))
    quotas = [max(1, limit[0] // limit[1]) for limit in limits if len(limit) == 2]
    return min([len(os.sched_getaffinity(0)), *quotas])


def available_memory(**where):
    folders = control_groups("memory", **where)
    limits = [n for f in folders for n in limit_in(f, "memory.max", "memory.limit_in_bytes")]
    return min([psutil.virtual_memory().available, *limits])


CORES = available_cores()


class WrongAnswer(Exception):
    """Only this is expected, so that a test which fails for another reason is noticed."""


def demand(is_right, answer):
    if not is_right:
        raise WrongAnswer(answer)


def note_left_out(what):
    """Adds a line to the list that `make test` ends with."""
    if path := os.environ.get("LEFT_OUT"):
        with open(path, "a") as file:
            print(what, file=file)


def need_memory(nbytes):
    if available_memory() < nbytes:
        leave_out(f"needs {nbytes / 2**30:.0f} GiB of free memory")


def leave_out(reason):
    """Skips a test that lacks something, except in CI, where nothing may be left out."""
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(reason)


def free_port():
    """It stays bound, so the kernel gives it to nobody else. A server may still listen there."""
    holder = socket.socket()
    atexit.register(holder.close)
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder.getsockname()[1]


# For a node that is started by hand, and is the first or only one of its cluster.
FOUND = ["--found", "--voters=1"]


@contextlib.contextmanager
def arbiter(directory, *flags, listen="127.0.0.1:0", how=FOUND):
    """Founds a cluster for nodes that are started by hand. Its `listen` is their `--join`."""
    # A socket's path must be short, and a test's directory may not be.
    short = tempfile.TemporaryDirectory()
    address = f"{short.name}/arbiter.sock"
    words = [MOORINGS, "node", "--arbiter", *how, f"--listen={listen}", f"--socket={address}"]
    with (
        short,
        open(f"{directory}/arbiter.log", "a") as log,
        subprocess.Popen([*words, *flags], stdout=subprocess.PIPE, stderr=log) as process,
    ):
        try:
            assert (line := process.stdout.readline()), Path(log.name).read_text()
            ready = json.loads(line)
            host = ready["listen"].rpartition(":")[0]
            yield SimpleNamespace(
                id=ready["node"],
                pid=process.pid,
                address=address,
                listen=ready["listen"],
                host=host,
            )
        finally:
            process.kill()


def all_processes(*facts):
    """psutil would take a process for an earlier one that had its id, and refuse to signal it."""
    psutil.process_iter.cache_clear()
    return psutil.process_iter(facts)


def _is_arbiter(process):
    try:
        return "--arbiter" in process.cmdline()
    except psutil.NoSuchProcess:  # Some other child has ended since they were listed.
        return False


def arbiter_of(launcher):
    children = psutil.Process(launcher.pid).children(recursive=True)
    (found,) = filter(_is_arbiter, children)
    return found


def other_python():
    """One of another minor version, with Moorings. Either it or this one is 3.14."""
    if not ((folder := ROOT / ".tools" / "other-python") / "requirements.txt").exists():
        leave_out("needs a second Python: run scripts/install-other-python")
    return folder / "bin" / "python"


def installed_tool(name):
    """A folder of packages that `make test` installs."""
    if not ((folder := ROOT / ".tools" / name) / "requirements.txt").exists():
        leave_out(f"needs `make .tools/{name}/requirements.txt`")
    return folder


def eventually(condition, seconds=RECLAIM_SECONDS, explain=lambda: ""):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"not so after {seconds} s {explain()}"
        time.sleep(0.05)
    return result


def await_stats(worker, **expected):
    def now():
        stats = worker.stats()
        return {key: stats[key] for key in expected}

    eventually(lambda: now() == expected, explain=lambda: f"{now()} is not {expected}")


def await_empty(worker):
    await_stats(worker, values=0, stored_bytes=0, handles=0)


@contextlib.contextmanager
def takes(at_least=0.0, at_most=5.0):
    start = time.monotonic()
    yield
    assert at_least <= time.monotonic() - start <= at_most


def noise(nbytes, seed=None):
    """An array of random bytes; new ones each time unless a seed is given."""
    return np.random.PCG64(seed).random_raw(-(-nbytes // 8)).view(np.uint8)[:nbytes]


def shared_bytes(*nodes):
    """The pages that back these nodes' shared memory, whoever has touched or mapped them."""
    files = {}
    for node in nodes:
        for descriptor in Path(f"/proc/{node.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(descriptor).startswith("/memfd:"):
                    status = descriptor.stat()
                    files[status.st_ino] = status.st_blocks * 512
    return sum(files.values())


def copied_bytes(address):
    """How much this process has copied of the mapping here. None unless it is of the store."""
    mappings = r"(?ms)^(\w+)-(\w+) [^\n]*moorings-arena.*?^Anonymous: +(\d+)"
    for start, stop, kib in re.findall(mappings, Path("/proc/self/smaps").read_text()):
        if int(start, 16) <= address < int(stop, 16):
            return int(kib) << 10
    return None


def is_gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def command(*arguments, node=None, check=True):
    """Runs the `moorings` command."""
    words = [MOORINGS, *arguments, *(["--node", node.address] if node else [])]
    done = subprocess.run(words, capture_output=True, text=True, timeout=60)
    assert not check or done.returncode == 0, done.stderr
    return done


@contextlib.contextmanager
def script(source, *arguments, **options):
    """A Python program in a process of its own, with text pipes. It is killed afterwards."""
    words = [sys.executable, "-u", "-c", textwrap.dedent(source), *map(str, arguments)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(words, text=True, **pipes, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def run_child(function, *arguments, method="spawn"):
    """Runs a function in another process, which must end well."""
    child = multiprocessing.get_context(method).Process(target=function, args=arguments)
    child.start()
    child.join(120)
    child.kill()
    assert child.exitcode == 0
