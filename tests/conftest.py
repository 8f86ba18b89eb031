import contextlib
import fcntl
import gc
import os
import signal
import subprocess
import sys
import uuid

import pytest

import moorings

pytest.register_assert_rewrite("support")

from support import CORES, ROOT, note_left_out, other_python  # noqa: E402
from support.toolchain import Toolchain  # noqa: E402


@pytest.fixture(scope="session", autouse=True)
def settings_folder(tmp_path_factory):
    """Nodes that are given no secret make one here, and leave their notes here too."""
    os.environ["XDG_CONFIG_HOME"] = str(tmp_path_factory.mktemp("settings"))
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


def pytest_xdist_auto_num_workers():
    """The tests mostly wait, so even a small machine can run several at once."""
    return min(max(CORES, 3), 24)


def pytest_collection_modifyitems(items):
    """So that `make test` ends in good time on a small machine, it tries each slow test once."""
    if CORES >= 4 or "LEFT_OUT" not in os.environ or os.environ.get("CI") == "true":
        return
    tried = set()
    for item in items:
        if item.get_closest_marker("slow"):
            if item.function in tried:
                item.add_marker(pytest.mark.skip("needs 4 cores, or to be run alone"))
            tried.add(item.function)


def pytest_collection_finish():
    """Or each garbage collection in a test would spend 0.2 s of its limits on the other tests."""
    gc.collect()
    gc.freeze()


def pytest_terminal_summary(terminalreporter, config):
    if not hasattr(config, "workerinput"):
        for report in terminalreporter.stats.get("skipped", []):
            note_left_out(f"{report.nodeid}: {report.longrepr[2].removeprefix('Skipped: ')}")


def pytest_generate_tests(metafunc):
    if metafunc.definition.get_closest_marker("both_shapes"):
        metafunc.parametrize("voters", [None, 5], ids=["arbiter", "voters"], indirect=True)


@pytest.fixture
def voters(request):
    """The `voters` of a LocalCluster. A test marked `both_shapes` runs with and without them."""
    return getattr(request, "param", None)


@pytest.fixture
def start(voters, tmp_path):
    """Starts clusters that last until the end of the test. No node may panic."""
    logs = tmp_path / "logs"
    with contextlib.ExitStack() as stack:

        def start(hosts=3, **settings):
            settings = {"voters": voters, "log_directory": logs / uuid.uuid4().hex} | settings
            return stack.enter_context(moorings.LocalCluster(hosts, **settings))

        yield start
    for log in sorted(logs.glob("*/*.log")):
        text = log.read_text()
        print(f"--- {log.name}\n{text[-1500:]}")
        assert "panicked" not in text


@pytest.fixture
def connect(start):
    """Connects workers that are closed at the end of the test, before their clusters stop."""
    # A test may leave a fault in place, and so its workers' last messages unsafe.
    with contextlib.suppress(moorings.Timeout, moorings.Expelled), contextlib.ExitStack() as stack:
        yield lambda node, name=None: stack.enter_context(moorings.connect(node.address, name=name))


@pytest.fixture
def cluster(start):
    """Three hosts. Next to nothing is carried, so that owners' lists keep the values alive."""
    return start(3, carry_limit=1)


@pytest.fixture
def a(cluster, connect):
    return connect(cluster.nodes[0], "a")


@pytest.fixture
def b(cluster, connect):
    return connect(cluster.nodes[1], "b")


@pytest.fixture
def c(cluster, connect):
    return connect(cluster.nodes[2], "c")


@pytest.fixture
def interrupt():
    """Any thread may call it, to raise `KeyboardInterrupt` in the main one."""
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    yield lambda: signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, before)


@pytest.fixture(params=["this Python", "the other Python"])
def python(request):
    return sys.executable if request.param == "this Python" else other_python()


@pytest.fixture(scope="session")
def tools(tmp_path_factory, worker_id):
    """Compilers and mpirun, with the C library and the Fortran modules installed once for a run."""
    own = tmp_path_factory.getbasetemp()
    prefix = (own if worker_id == "master" else own.parent) / "prefix"
    with open(prefix.with_suffix(".lock"), "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (done := prefix.with_suffix(".done")).exists():
            subprocess.run(["make", "-s", "-C", ROOT, "install", f"PREFIX={prefix}"], check=True)
            done.touch()
    return Toolchain(prefix)
