"""An array stays right in every process that has it, and its memory comes back with the last."""

import contextlib
import os
import resource
import signal
import textwrap
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from support import MB, SETTLE_SECONDS, eventually, is_gone, script
from support.faults import paused

PRELUDE = """
    import contextlib, copy, os, resource, sys, time, numpy as np, moorings
    sys.excepthook = lambda kind, error, trace: print(repr(error))
    worker = moorings.connect(sys.argv[1])
    with worker.put(np.full(1 << 20, 7)) as handle:
        array = handle.fetch()

    def show_when_asked():
        input()
        print(np.unique(array))
        input()
        os._exit(0)

    def await_end(worker):
        deadline = time.monotonic() + 15
        while worker.alive:
            assert time.monotonic() < deadline
            time.sleep(0.01)

    @contextlib.contextmanager
    def no_descriptors():
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        yield
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
"""


@pytest.fixture
def node(start):
    return start(2, memory=64 * MB, carry_limit=1).nodes[0]


@pytest.fixture
def other(node, connect):
    return connect(node)


@contextlib.contextmanager
def program(node, source):
    """It has an array of 8 MiB. Its children end with it."""
    source = textwrap.dedent(PRELUDE) + textwrap.dedent(source)
    with script(source, node.address, start_new_session=True) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def ask(process):
    print(file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def await_used(worker, node, at_most):
    eventually(lambda: worker.stats()["hosts"][node.id]["used_bytes"] <= at_most)


def arena_of(node):
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        # The node opens and closes others meanwhile.
        with contextlib.suppress(FileNotFoundError):
            if "moorings-arena" in os.readlink(path):
                return open(path, "rb")


def check_kept_until_the_end(process, other, node):
    """Some process is in `show_when_asked`, and has all that is left of the array."""
    time.sleep(SETTLE_SECONDS)
    [other.put(np.full(1 << 20, 99)) for _ in range(4)]
    assert ask(process) == "[7]"
    print(file=process.stdin, flush=True)
    await_used(other, node, MB)


@pytest.mark.parametrize("when", ["before connecting", "before forking"])
def test_what_is_printed_to_closed_streams_reaches_no_value(node, other, when):
    source = """
        import contextlib, os, sys, moorings
        if sys.argv[2] == "before connecting":
            os.closerange(0, 3)
        array = moorings.connect(sys.argv[1]).put(bytes(100_000)).fetch()
        if sys.argv[2] == "before forking":
            os.closerange(0, 3)
        child, printed = os.fork(), 0
        for stream in range(3):
            with contextlib.suppress(OSError):
                printed += os.write(stream, b"step one")
        os._exit(printed + (child and os.waitstatus_to_exitcode(os.wait()[1])))
    """
    handle = other.put(np.zeros(MB, "u1"))
    with script(source, node.address, when) as process:
        printed = process.wait(30)
    assert not handle.fetch().any() and printed == 0


CLOSERS = {
    "child": """
        if os.fork() == 0:
            os.closerange(3, 1000)
            print()
            show_when_asked()
        del array
        os.wait()
    """,
    "grandchild": """
        if os.fork() == 0:
            os.closerange(3, 1000)
            if os.fork() == 0:
                print()
                show_when_asked()
        os._exit(0)
    """,
    "worker": """
        os.closerange(3, 1000)
        print()
        show_when_asked()
    """,
}


@pytest.mark.parametrize("who", CLOSERS)
def test_an_array_outlasts_its_processs_descriptors(node, other, who):
    with program(node, CLOSERS[who]) as process:
        process.stdout.readline()
        check_kept_until_the_end(process, other, node)


@pytest.mark.parametrize("who", CLOSERS)
def test_an_array_outlasts_its_processs_descriptors_and_then_its_nodes_death(node, other, who):
    with program(node, CLOSERS[who]) as process:
        process.stdout.readline()
        node.kill()
        eventually(lambda: not other.alive)
        time.sleep(2 * SETTLE_SECONDS)
        assert ask(process) == "[7]"


@pytest.mark.parametrize("who", ["paused worker", "orphan"])
def test_a_killed_nodes_memory_comes_back_with_no_worker_running(node, who):
    source = f"""
        handles = [worker.put(np.full(size, 7)) for size in (10, 1 << 20, 1000) * 5]
        array = [array, handles[0].fetch(), handles[1].fetch_rows(999, 9999), handles[5].fetch()]
        if {who == "orphan"} and os.fork():
            os._exit(0)
        print()
        input()
        array = np.concatenate(array)
        show_when_asked()
    """
    with arena_of(node) as pages, program(node, source) as process:
        process.stdout.readline()
        janitors = psutil.Process(node.pid).children()

        def await_resident(at_most):
            eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 <= at_most)

        with paused(*[process.pid] * (who != "orphan")):
            node.kill()
            # Two whole values, and the huge pages that they may share with others.
            await_resident(26 * MB)
            time.sleep(SETTLE_SECONDS)
        print(file=process.stdin, flush=True)
        assert ask(process) == "[7]"
        print(file=process.stdin, flush=True)
        await_resident(0)
        eventually(lambda: all(is_gone(janitor.pid) for janitor in janitors))


def test_a_fork_needs_no_descriptor_of_the_nodes(node, other):
    source = """
        parent = os.getpid()
        print()
        input()
        if os.fork() == 0:
            while os.getppid() == parent:
                time.sleep(0.01)
            show_when_asked()
        time.sleep(0.5)
        print(worker.alive)
    """
    with program(node, source) as process:
        process.stdout.readline()
        limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        is_alive = ask(process)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
        process.wait(30)
        check_kept_until_the_end(process, other, node)
        assert is_alive == "True"


def test_a_fork_with_no_descriptor_to_spare_keeps_only_what_is_inherited(node, other):
    source = """
        with no_descriptors():
            child = os.fork()
        if child == 0:
            os.closerange(3, 1000)
            show_when_asked()
        del array
        for _ in range(20):
            worker.put(bytes(8 << 20), timeout=5).fetch()
        print("freed")
        time.sleep(100)
    """
    with program(node, source) as process:
        assert process.stdout.readline() == "freed\n"
        check_kept_until_the_end(process, other, node)


@pytest.mark.parametrize("parent", ["goes on", "dies"])
def test_a_fork_that_a_paused_node_cannot_be_told_of(node, other, parent):
    source = f"""
        handle = worker.put(b"tide")
        copies = [copy.copy(handle) for _ in range(50_000)]
        worker.put(b"all are known")
        print()
        input()
        del copies, handle
        if os.fork() == 0:
            print()
            show_when_asked()
        if {parent == "dies"}:
            os._exit(0)
        del array
        for _ in range(20):
            worker.put(bytes(8 << 20), timeout=10).fetch()
        print("freed")
        time.sleep(100)
    """
    with program(node, source) as process:
        process.stdout.readline()
        with paused(node.pid):
            ask(process)
            if parent == "dies":
                process.wait(30)
        assert parent == "dies" or process.stdout.readline() == "freed\n"
        check_kept_until_the_end(process, other, node)


@pytest.mark.parametrize("call", ["worker.put_async(bytes(16 << 20))", "large.fetch_async()"])
def test_a_child_keeps_nothing_of_a_call_that_was_under_way(start, connect, call):
    cluster = start(2, memory=64 * MB)
    node, backup = cluster.add_node(), cluster.nodes[:2]
    source = f"""
        large = worker.put(bytes(16 << 20))
        print()
        input()
        future = {call}
        if os.fork() == 0:
            time.sleep(100)
        print()
        future.result()
        del future, large
        print("dropped")
        time.sleep(100)
    """
    with program(node, source) as process:
        process.stdout.readline()
        with paused(*(each.pid for each in (backup if "put" in call else [node]))):
            ask(process)
        assert process.stdout.readline() == "dropped\n"
        await_used(connect(node), node, 9 * MB)


def test_a_closed_worker_keeps_nothing_of_its_unanswered_fetches(node, other):
    source = """
        large = worker.put(bytes(16 << 20))
        print()
        input()
        future = large.fetch_async()
        with contextlib.suppress(moorings.Error):
            worker.close()
        print(type(future.exception()).__name__)
        time.sleep(100)
    """
    with program(node, source) as process:
        process.stdout.readline()
        with paused(node.pid):
            assert ask(process) == "Refused"
        eventually(lambda: other.stats()["values"] == 0)
        await_used(other, node, 9 * MB)


def test_a_child_sees_what_was_written_to_a_draft_after_its_seal(node):
    source = """
        draft = worker.create(100_000)
        view = draft.array[:]
        view[:] = 1
        handle = draft.seal()
        view += 1
        if os.fork() == 0:
            print(np.unique(view))
            os._exit(0)
        os.wait()
        print(np.unique(handle.fetch()))
    """
    with program(node, source) as process:
        assert process.communicate(timeout=30)[0] == "[2.]\n[1.]\n"


def test_a_childs_copy_of_an_unsealed_draft_is_its_own(node):
    source = """
        draft = worker.create(100_000)
        draft.array[:] = 1
        sealed, tell = os.pipe()
        if os.fork() == 0:
            os.read(sealed, 1)
            print(np.unique(draft.array))
            os._exit(0)
        draft.array[:] = 2
        handle = draft.seal()
        os.write(tell, b".")
        os.wait()
        print(np.unique(handle.fetch()))
    """
    with program(node, source) as process:
        assert process.communicate(timeout=30)[0] == "[1.]\n[2.]\n"


@pytest.mark.parametrize("spare", [0, 1, 3])
def test_a_fork_at_the_limit_on_mappings_harms_neither_side(node, spare):
    if int(Path("/proc/sys/vm/max_map_count").read_text()) > 1 << 21:
        pytest.skip("needs a limit on mappings that can be reached")
    source = f"""
        import ctypes

        small = worker.put(np.arange(1000))
        arrays = [small.fetch() for _ in range(20_000)]
        libc, pages, count = ctypes.CDLL(None), (ctypes.c_long * (1 << 21))(), 0
        libc.mmap.restype = ctypes.c_long
        while (page := libc.mmap(None, 1, count % 2, 0x22, -1, 0)) != -1:
            pages[count], count = page, count + 1

        def unmap(first, end):
            for index in range(count - end, count - first):
                libc.munmap(ctypes.c_long(pages[index]), 1)

        unmap(0, {spare})
        child = os.fork()
        unmap({spare}, 1000)
        if child == 0:
            show_when_asked()
            os._exit(0)
        del array, handle
        others = [worker.put(np.full(1 << 20, 8)) for _ in range(3)]
        print("forked")
        os.wait()
    """
    with program(node, source) as process:
        assert process.stdout.readline() == "forked\n"
        assert ask(process) == "[7]"


def test_a_worker_leaves_alone_the_files_that_take_its_descriptors_numbers(node, tmp_path):
    source = f"""
        handle = worker.put(bytes(100_000))
        os.closerange(3, 1000)
        paths = [f"{tmp_path}/{{index}}" for index in range(20)]
        files = [os.open(path, os.O_CREAT | os.O_RDWR) for path in paths]
        del handle
        await_end(worker)
        del array, worker
        time.sleep({3 * SETTLE_SECONDS})
        print([os.readlink(f"/proc/self/fd/{{file}}") for file in files] == paths)
        print(sum(map(os.path.getsize, paths)))
    """
    with program(node, source) as process:
        assert process.communicate(timeout=30)[0] == "True\n0\n"


def test_a_worker_rings_no_eventfd_that_takes_the_doorbells_number(node):
    source = f"""
        import select

        time.sleep({SETTLE_SECONDS})
        os.closerange(3, 1000)
        events = [os.eventfd(0) for _ in range(20)]
        with contextlib.suppress(moorings.Error):
            worker.put(b"tide", timeout=3)
        await_end(worker)
        print(select.select(events, [], [], 0)[0])
    """
    with program(node, source) as process:
        assert process.communicate(timeout=30)[0] == "[]\n"


@pytest.mark.parametrize("first_array", ["kept", "dropped"])
def test_a_worker_that_takes_anothers_descriptors_numbers_is_unharmed(node, first_array):
    source = f"""
        first, first_array = worker, array
        del handle, array
        os.closerange(3, 1000)
        worker = moorings.connect(sys.argv[1])
        array = worker.put(np.full(1 << 20, 7)).fetch()
        await_end(first)
        if {first_array == "dropped"}:
            del first, first_array
        time.sleep({2 * SETTLE_SECONDS})
        print(worker.put(b"tide").fetch() == b"tide")
        show_when_asked()
    """
    with program(node, source) as process:
        assert process.stdout.readline() == "True\n"
        node.kill()
        time.sleep(2 * SETTLE_SECONDS)
        assert ask(process) == "[7]"


@pytest.mark.parametrize("janitor", ["runs", "is killed too"])
def test_all_but_arrays_comes_back_from_a_killed_node_beside_a_paused_worker(node, other, janitor):
    handles = [other.put(bytes(size)) for size in (100_000, 40 * MB)]
    arrays = [handle.fetch() for handle in handles[: 2 if janitor == "runs" else 1]]
    with arena_of(node) as pages, program(node, "print(); input()") as process:
        process.stdout.readline()
        with paused(process.pid):
            if janitor != "runs":
                psutil.Process(node.pid).children()[0].kill()
            node.kill()
            del arrays[1:]
            time.sleep(3 * SETTLE_SECONDS)
            assert os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB


@pytest.mark.parametrize("fork", ["before the death", "unheard", "after the death"])
def test_a_worker_that_frees_a_dead_nodes_memory_spares_children_and_paused_workers(node, fork):
    source = f"""
        kept, spare = (worker.put(np.full(size, 5)).fetch() for size in (10, 2 << 20))
        if {fork == "after the death"}:
            print()
            await_end(worker)
        del spare
        time.sleep({2 * SETTLE_SECONDS})
        if {fork == "unheard"}:
            os.kill({node.pid}, {signal.SIGSTOP})
            time.sleep({SETTLE_SECONDS})
        if os.fork() == 0:
            del kept
            show_when_asked()
        if {fork != "after the death"}:
            print()
            await_end(worker)
        del array
        time.sleep({2 * SETTLE_SECONDS})
        print(np.unique(kept))
        os.wait()
    """
    sleeper = "print(); show_when_asked()"
    with arena_of(node) as pages, program(node, sleeper) as other, program(node, source) as parent:
        other.stdout.readline()
        parent.stdout.readline()
        with paused(other.pid):
            psutil.Process(node.pid).children()[0].kill()
            node.kill()
            assert parent.stdout.readline() == "[5]\n"
            eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB)
        assert ask(parent) == ask(other) == "[7]"


def test_a_worker_whose_last_array_goes_frees_it_with_no_janitor_beside_a_paused_worker(node):
    source = (
        "large = worker.put(bytes(40 << 20)).fetch(); print(); input(); del array, large; input()"
    )
    with (
        arena_of(node) as pages,
        program(node, "print(); show_when_asked()") as other,
        program(node, source) as process,
    ):
        other.stdout.readline()
        process.stdout.readline()
        with paused(other.pid):
            psutil.Process(node.pid).children()[0].kill()
            node.kill()
            print(file=process.stdin, flush=True)
            eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB)
        assert ask(other) == "[7]"


@pytest.mark.xfail(strict=False, reason="bug 94")
def test_it_comes_back_though_the_janitor_is_killed_and_every_worker_is_paused(node):
    source = "large = worker.put(bytes(40 << 20)); print(); input()"
    with arena_of(node) as pages, program(node, source) as process:
        process.stdout.readline()
        with paused(process.pid):
            psutil.Process(node.pid).children()[0].kill()
            node.kill()
            time.sleep(3 * SETTLE_SECONDS)
            assert os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB


def test_the_room_of_a_paused_workers_unfinished_call_comes_back_from_a_killed_node(start):
    node, backup = start(2, memory=64 * MB).nodes
    source = "print(); input(); worker.put(bytes(40 << 20))"
    with arena_of(node) as pages, program(node, source) as process:
        process.stdout.readline()
        with paused(backup.pid):
            print(file=process.stdin, flush=True)
            eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 >= 40 * MB)
            with paused(process.pid):
                node.kill()
                time.sleep(3 * SETTLE_SECONDS)
                assert os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB


def test_the_room_of_a_value_that_a_paused_worker_was_lent_and_has_not_taken_comes_back(
    start, connect
):
    """The call has the large value at once, and waits for the other, whose host is paused."""
    cluster = start(1, memory=64 * MB, copies=1)
    far, node = cluster.nodes[0], cluster.add_node()
    source = """
        array, large = worker.put(b"7" * 100_000).fetch(), worker.put(b"8" * (40 << 20))
        print(worker.id)
        other = worker.recv().body
        print()
        input()
        try:
            worker.fetch_many([large, other])
        except moorings.Expelled:
            print(bytes(array) == b"7" * 100_000)
    """
    sender = connect(far)
    with arena_of(node) as pages, program(node, source) as process:
        sender.send(process.stdout.readline().strip(), sender.put(bytes(100_000)))
        process.stdout.readline()
        with paused(far.pid):
            print(file=process.stdin, flush=True)
            time.sleep(0.5)
            with paused(process.pid):
                node.kill()
                eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB)
        assert process.stdout.readline() == "True\n"


def test_a_fetch_whose_answer_a_killed_node_left_unread_never_gives_zeros(node):
    source = """
        large = worker.put(np.full(5 << 20, 8))
        print()
        input()
        try:
            print(large.fetch().min())
        except moorings.Expelled:
            print("expelled")
    """
    with arena_of(node) as pages, program(node, source) as process:
        process.stdout.readline()
        with contextlib.ExitStack() as stack:
            with paused(node.pid):
                print(file=process.stdin, flush=True)
                time.sleep(0.5)
                stack.enter_context(paused(process.pid))
            time.sleep(0.5)
            node.kill()
            eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB)
        assert process.stdout.readline() == "expelled\n"


def test_what_a_worker_lets_go_of_after_a_fork_comes_back_beside_a_paused_worker(node):
    source = """
        large = worker.put(bytes(40 << 20)).fetch()
        print()
        await_end(worker)
        if os.fork() == 0:
            os._exit(0)
        os.wait()
        del large
        print()
        input()
    """
    with (
        arena_of(node) as pages,
        program(node, "print(); input()") as other,
        program(node, source) as process,
    ):
        other.stdout.readline()
        process.stdout.readline()
        with paused(other.pid):
            node.kill()
            process.stdout.readline()
            time.sleep(3 * SETTLE_SECONDS)
            assert os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB
