"""A worker that is paused, expelled or unusual harms no memory, and keeps none."""

import contextlib
import ctypes
import ctypes.util
import mmap
import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import (
    MB,
    RECLAIM_SECONDS,
    SETTLE_SECONDS,
    WARM_POOL_BYTES,
    WrongAnswer,
    await_empty,
    demand,
    eventually,
    leave_out,
    noise,
    script,
    shared_bytes,
)
from support.faults import EXPELLED_BY_SECONDS, await_pools_only, fill, paused
from support.toolchain import C_FLAGS, PROGRAMS, need

SLEEPER = """
    import copy, os, pickle, signal, sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1], name="sleeper")
    print(flush=True)
    carried, cached, remote = worker.recv(timeout=30).body
    own = worker.put(np.full(1 << 20, 4))
    arrays = [handle.fetch() for handle in (carried, cached, own)]
    assert carried.carried
    draft = worker.create(1 << 20, int)
    scribble = draft.array[:]
    worker.send(worker.id, own)
    ticket = worker.dumps(own, to=worker.id)
    print(flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)

    def refused(call, *arguments):
        try:
            call(*arguments)
        except moorings.Expelled:
            return True

    handles = [carried, cached, own, remote]
    assert all(refused(handle.fetch) for handle in handles)
    assert all(refused(handle.fetch_rows, 0, 1) for handle in handles)
    assert refused(worker.recv) and refused(worker.loads, ticket)
    scribble[:] = -1
    assert refused(draft.seal)
    new = moorings.connect(sys.argv[1], name="sleeper")
    assert new.id != worker.id
    for handle in handles:
        assert refused(new.send, "b", handle) and refused(new.put, [handle])
        assert refused(new.dumps, handle) and refused(new.fetch_many, [handle])
        assert refused(pickle.dumps, handle) and refused(copy.copy, handle)
        assert refused(handle.fetch)
        handle.drop()
    scribble[:] = -2
    assert [set(array.tolist()) for array in arrays] == [{1}, {2}, {4}]
    print(new.recv(timeout=30).body)
"""


@pytest.mark.slow
def test_the_first_instant_after_33_seconds_and_all_that_follows(start, connect):
    cluster = start(3, memory=128 * MB)
    a, b = connect(cluster.nodes[0]), connect(cluster.nodes[1], "b")
    with script(SLEEPER, cluster.nodes[0].address) as sleeper:
        sleeper.stdout.readline()
        b.send("sleeper", [b.put(np.full(n, k)) for k, n in ((1, 8), (2, MB), (3, MB))])
        sleeper.stdout.readline()
        time.sleep(EXPELLED_BY_SECONDS)
        # The store is filled afresh, so whatever could be used again has been.
        await_empty(b)
        held = fill(a)
        sleeper.send_signal(signal.SIGCONT)
        time.sleep(5)
        b.send("sleeper", "to the new one")
        assert sleeper.communicate(timeout=30)[0] == "to the new one\n"
        assert sleeper.returncode == 0
    for saved in held:
        saved.check()
    assert b.stats()["expelled"] == 1


SURVIVOR = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    handles = [worker.put(np.full(1 << 20, number)) for number in range(24)]
    kept = handles[7].fetch()
    print(flush=True)
    sys.stdin.readline()
    print(set(kept.tolist()))
"""


@pytest.mark.slow
@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_a_dead_nodes_memory_comes_back_while_its_workers_live_on(start, end):
    node = start(3, memory=1024 * MB).nodes[0]
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    arena = next(path for path in descriptors if "moorings-arena" in os.readlink(path))
    with open(arena, "rb") as pages, script(SURVIVOR, node.address) as survivor:

        def allocated():
            return os.fstat(pages.fileno()).st_blocks * 512

        survivor.stdout.readline()
        assert allocated() >= 24 * 8 * MB
        os.kill(node.pid, end)
        eventually(lambda: allocated() <= 8 * MB + WARM_POOL_BYTES, explain=allocated)
        assert survivor.communicate("\n", timeout=10)[0] == "{7}\n"


@pytest.mark.slow
@pytest.mark.parametrize("end", [signal.SIGCONT, signal.SIGKILL], ids=["resumes", "dies"])
def test_a_killed_nodes_memory_comes_back_once_its_paused_worker_resumes_or_dies(start, end):
    node = start(3, memory=1024 * MB).nodes[0]
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    arena = next(path for path in descriptors if "moorings-arena" in os.readlink(path))
    with (
        open(arena, "rb") as pages,
        script(SURVIVOR, node.address) as survivor,
        script(SURVIVOR, node.address) as sleeper,
    ):

        def allocated():
            return os.fstat(pages.fileno()).st_blocks * 512

        survivor.stdout.readline()
        sleeper.stdout.readline()
        assert allocated() >= 48 * 8 * MB
        with paused(sleeper.pid):
            node.kill()
            time.sleep(3)  # The survivor frees what it can each second.
            sleeper.send_signal(end)
        keepers = [survivor, sleeper] if end == signal.SIGCONT else [survivor]
        left = len(keepers) * 8 * MB + WARM_POOL_BYTES
        eventually(lambda: allocated() <= left, explain=allocated)
        for keeper in keepers:
            assert keeper.communicate("\n", timeout=10)[0] == "{7}\n"


@pytest.mark.slow
def test_a_worker_that_keeps_no_array_lets_go_of_a_killed_nodes_memory(start):
    node = start(3, memory=1024 * MB).nodes[0]
    with script(SURVIVOR.replace("handles[7].fetch()", "None"), node.address) as survivor:

        def has_arena():
            process = Path(f"/proc/{survivor.pid}")
            files = [os.path.realpath(path) for path in (process / "fd").iterdir()]
            return "moorings-arena" in "".join([(process / "maps").read_text(), *files])

        survivor.stdout.readline()
        assert has_arena()
        node.kill()
        eventually(lambda: not has_arena())
        assert survivor.poll() is None


KEEPER = """
    import os, sys, numpy as np, moorings
    worker, state, number = moorings.connect(sys.argv[1]), sys.argv[2], int(sys.argv[3])
    handles = [worker.put(np.full(size, number)) for size in (10, 1000, 100_000, 1 << 20) * 2]
    draft = worker.create(100_000, int)
    draft.array[:] = number
    arrays = [*(handle.fetch() for handle in handles[:4]), handles[7].fetch_rows(999, 9999)]
    if state == "sealed":
        arrays.append(draft.seal().fetch())
    elif state != "forked":
        arrays.append(draft.array)
    if state == "closed":
        worker.close()
    if state == "forked" and os.fork():
        os._exit(0)
    print(flush=True)
    sys.stdin.readline()
    print(all((array == number).all() for array in arrays))
"""


@pytest.mark.slow
@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
@pytest.mark.parametrize("odd", ["closed", "forked", "paused", "expelled"])
def test_freeing_a_dead_nodes_memory_spares_everyones_arrays(start, end, odd):
    node = start(2).nodes[0]
    with contextlib.ExitStack() as stack:
        programs = [
            stack.enter_context(script(KEEPER, node.address, state, number))
            for number, state in enumerate([odd, "idle", "idle", "sealed"], 1)
        ]
        for program in programs:
            program.stdout.readline()
        with paused(*[programs[0].pid] * (odd in ("paused", "expelled"))):
            time.sleep(EXPELLED_BY_SECONDS * (odd == "expelled"))
            os.kill(node.pid, end)
            time.sleep(5)
        for program in reversed(programs):
            time.sleep(SETTLE_SECONDS)
            assert program.communicate("\n", timeout=10)[0] == "True\n"


CHURNER = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    source = np.full(1 << 20, -1)
    print(flush=True)
    try:
        while True:
            worker.put_async(source)
            array = worker.put(source).fetch()
            assert (array == -1).all()
    except moorings.Expelled:
        assert (array == -1).all()
        print("expelled")
"""


@pytest.mark.slow
def test_workers_expelled_in_the_middle_of_a_put_harm_nothing(start, connect):
    cluster = start(2, memory=256 * MB)
    a = connect(cluster.nodes[0])
    with contextlib.ExitStack() as stack:
        churners = [stack.enter_context(script(CHURNER, a.address)) for _ in range(6)]
        for churner in churners:
            churner.stdout.readline()
        time.sleep(3)
        with paused(*(churner.pid for churner in churners)):
            time.sleep(EXPELLED_BY_SECONDS)
            await_empty(a)
            held = fill(a)
        for churner in churners:
            assert churner.communicate(timeout=30)[0] == "expelled\n"
    for saved in held:
        saved.check()
    del held, saved
    await_pools_only(*cluster.nodes)


FORKER = """
    import os, sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    handles = [worker.put(np.full(1 << 20, number)) for number in range(24)]
    for_child = handles[7].fetch()
    if not os.fork():
        sys.stdin.readline()
        print(set(for_child.tolist()), flush=True)
        os._exit(0)
    del for_child
    kept = handles[9].fetch() if sys.argv[2] == "keeps" else np.array([9])
    print(flush=True)
    os.wait()
    print(set(kept.tolist()))
"""


@pytest.mark.slow
@pytest.mark.parametrize("parent", ["keeps", "lets go"])
def test_a_forked_child_keeps_only_its_own_arrays_of_a_killed_nodes_memory(start, parent):
    node = start(2, memory=512 * MB).nodes[0]
    descriptors = Path(f"/proc/{node.pid}/fd").iterdir()
    arena = next(path for path in descriptors if "moorings-arena" in os.readlink(path))
    with open(arena, "rb") as pages, script(FORKER, node.address, parent) as forker:
        forker.stdout.readline()
        node.kill()
        eventually(lambda: os.fstat(pages.fileno()).st_blocks * 512 <= 20 * MB)
        time.sleep(SETTLE_SECONDS)
        assert forker.communicate("\n", timeout=10)[0] == "{7}\n{9}\n"


# A worker that is paused in a call, and expelled, keeps none of that call's memory.

EXPEL_AFTER_SECONDS = 6
SIZE = 600 * MB
PAUSED_MEMORY = 640 * MB
OWN_BYTES = 8 * MB  # the program's array and its draft

CALLER = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1], name="caller")
    call, size = sys.argv[2], int(sys.argv[3])
    source = np.full(size if "put" in call else 0, 255, np.uint8)
    array = worker.put(np.full(1 << 19, 7)).fetch()
    draft = worker.create(1 << 19, np.int64)
    draft.array[:] = 8
    print(flush=True)
    handles = worker.recv().body
    try:
        match call:
            case "put": worker.put(source)
            case "put_async": worker.put_async(source).result()
            case "fetch": handles[0].fetch()
            case "fetch_rows": handles[0].fetch_rows(1, size)
            case "fetch_many": worker.fetch_many(handles)
    except moorings.Expelled:
        print(set(array.tolist()), set(draft.array.tolist()))
    sys.stdin.readline()
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("call", "expelled"),
    [
        *((call, "alone") for call in ["put", "put_async", "fetch", "fetch_rows", "fetch_many"]),
        ("put", "with its host"),
    ],
)
def test_its_room_comes_back_and_it_harms_nobody_when_it_resumes(start, connect, call, expelled):
    count = {"put": 0, "put_async": 0, "fetch_many": 300}.get(call, 1)
    # Full hosts would move some of many values to the third, but not one that would fill it.
    cluster = start(
        2, memory=PAUSED_MEMORY * (4 if count > 1 else 1), expel_after=EXPEL_AFTER_SECONDS
    )
    writer = connect(cluster.nodes[0])
    handles = [writer.put(noise(SIZE // count)) for _ in range(count)]
    host = cluster.add_node(memory=PAUSED_MEMORY)  # so that it has none of them
    with script(CALLER, host.address, call, SIZE) as caller:
        caller.stdout.readline()
        writer.send("caller", handles)
        del handles
        while shared_bytes(host) < SIZE // 4:
            time.sleep(0.001)
        with paused(caller.pid):
            if expelled == "with its host":
                with paused(host.pid):
                    time.sleep(EXPEL_AFTER_SECONDS + 3)
            eventually(
                lambda: all(
                    shared_bytes(node) <= WARM_POOL_BYTES + OWN_BYTES * (node is host)
                    for node in cluster.nodes
                ),
                EXPEL_AFTER_SECONDS + RECLAIM_SECONDS,
                lambda: [shared_bytes(node) // MB for node in cluster.nodes],
            )
            held = fill(connect(host))
            assert len(held) * 2 * MB >= PAUSED_MEMORY - 2 * OWN_BYTES
        assert caller.stdout.readline() == "{7} {8}\n"
        assert shared_bytes(host) <= PAUSED_MEMORY + 4 * WARM_POOL_BYTES
        while held:
            held.pop().check()
        eventually(lambda: shared_bytes(host) <= WARM_POOL_BYTES + OWN_BYTES)
    await_pools_only(*cluster.nodes)


OVERTAKEN = """
    import sys, time, numpy as np, moorings
    from concurrent.futures import ThreadPoolExecutor
    worker = moorings.connect(sys.argv[1], name="caller")
    own = worker.put(np.full(1 << 19, 7))
    print(flush=True)
    large, far = worker.recv().body
    print(len(large.fetch()))
    input()
    fetching = ThreadPoolExecutor().submit(worker.fetch_many, [large, far])
    time.sleep(1)
    array = own.fetch()
    print(fetching.running())
    input()
    print(type(fetching.exception()).__name__, set(array.tolist()))
"""


@pytest.mark.slow
def test_the_room_of_a_fetch_that_another_thread_has_overtaken_comes_back(start, connect):
    """The call has the large value at once, and waits for the other, whose hosts are paused."""
    # Fuller hosts would move their backups to the third.
    cluster = start(2, memory=4 * PAUSED_MEMORY, expel_after=EXPEL_AFTER_SECONDS)
    writer, sources = connect(cluster.nodes[0]), [node.pid for node in cluster.nodes]
    handles = [writer.put(noise(size)) for size in (SIZE, 30_000)]
    host = cluster.add_node(memory=PAUSED_MEMORY)
    with script(OVERTAKEN, host.address) as caller, contextlib.ExitStack() as stack:
        caller.stdout.readline()
        writer.send("caller", handles)
        del handles
        assert int(caller.stdout.readline()) == SIZE
        with paused(*sources):
            print(file=caller.stdin, flush=True)
            assert caller.stdout.readline() == "True\n"
            stack.enter_context(paused(caller.pid))
        eventually(
            lambda: shared_bytes(host) <= WARM_POOL_BYTES + OWN_BYTES,
            EXPEL_AFTER_SECONDS + RECLAIM_SECONDS,
            lambda: shared_bytes(host) // MB,
        )
        held = fill(connect(host))
        stack.close()
        print(file=caller.stdin, flush=True)
        assert caller.stdout.readline() == "Expelled {7}\n"
        while held:
            held.pop().check()


# Workers whose memory the kernel has registered, or whose clocks and heartbeats are unusual.

IO_URING_SETUP, IO_URING_ENTER, IO_URING_REGISTER = 425, 426, 427
READ_FIXED, OFFSET_OF_ENTRIES = 4, 0x10000000


def syscall(*arguments):
    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
    if (result := ctypes.CDLL(None, use_errno=True).syscall(*words)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


class Ring:
    """An io_uring with one registered buffer."""

    def __init__(self, array):
        self.place = array.ctypes.data, array.nbytes
        self.parameters = ctypes.create_string_buffer(120)
        self.fd = syscall(IO_URING_SETUP, 1, self.parameters)
        syscall(IO_URING_REGISTER, self.fd, 0, struct.pack("QQ", *self.place), 1)

    def queue_read(self, file):
        entry = struct.pack("BBHiQQI", READ_FIXED, 0, 0, file.fileno(), 0, *self.place)
        with mmap.mmap(self.fd, 64, offset=OFFSET_OF_ENTRIES) as entries:
            entries[: len(entry)] = entry
        with mmap.mmap(self.fd, 1024) as queue:
            struct.pack_into("I", queue, struct.unpack_from("I", self.parameters, 44)[0], 1)

    def read(self, file):
        self.queue_read(file)
        syscall(IO_URING_ENTER, self.fd, 1, 1, 1, 0, 0)

    def close(self):
        syscall(IO_URING_REGISTER, self.fd, 1, 0, 0)
        os.close(self.fd)


def test_a_registered_buffer_cannot_write_to_a_sealed_draft(a, b, tmp_path):
    (tmp_path / "twos").write_bytes(b"\2" * MB)
    draft = a.create(MB - 5, "u1")
    view = draft.array[:]
    view[:] = 1
    try:
        ring = Ring(view)
    except OSError:
        pytest.skip("needs io_uring")
    handle = draft.seal()
    with open(tmp_path / "twos", "rb") as twos:
        ring.read(twos)
    ring.close()
    a.send("b", handle)
    for copy in handle, b.recv(timeout=10).body:
        assert np.array_equal(copy.fetch(), np.ones(MB - 5, "u1"))


def test_a_buffer_whose_ring_only_another_process_has_cannot_write_to_a_sealed_draft(a, tmp_path):
    (tmp_path / "twos").write_bytes(b"\2" * MB)
    draft = a.create(MB - 5, "u1")
    try:
        ring = Ring(draft.array)
    except OSError:
        pytest.skip("needs io_uring")
    enter = f"ctypes.CDLL(None).syscall({IO_URING_ENTER}, {ring.fd}, 1, 1, 1, None, None)"
    with open(tmp_path / "twos", "rb") as twos:
        ring.queue_read(twos)
        source = f"import ctypes; input(); {enter}"
        with script(source, pass_fds=[ring.fd, twos.fileno()]) as reader:
            os.close(ring.fd)
            handle = draft.seal()
            reader.communicate("\n", timeout=30)
    assert not handle.fetch().any()


def test_a_registered_buffer_cannot_write_to_the_value_that_gets_a_dropped_drafts_room(
    start, connect, tmp_path
):
    worker = connect(start(1, memory=64 * MB, copies=1).nodes[0])
    (tmp_path / "twos").write_bytes(b"\2" * MB)
    draft = worker.create(MB, "u1")
    try:
        ring = Ring(draft.array)
    except OSError:
        pytest.skip("needs io_uring")
    del draft
    eventually(lambda: all(host["used_bytes"] == 0 for host in worker.stats()["hosts"].values()))
    handles = [worker.put(np.ones(MB, "u1")) for _ in range(8)]
    with open(tmp_path / "twos", "rb") as twos:
        ring.read(twos)
    ring.close()
    assert all((handle.fetch() == 1).all() for handle in handles)


def test_beside_io_uring_a_seal_needs_no_room_or_memory_for_a_second_copy(start):
    program = f"""
        import ctypes, re, sys, moorings

        def megabytes(field):
            return int(re.search(field + r":\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

        ctypes.CDLL(None).syscall({IO_URING_SETUP}, 1, ctypes.create_string_buffer(120))
        draft = moorings.connect(sys.argv[1]).create(200 << 20, "u1")
        draft.array[:] = 1
        before = megabytes("VmHWM")
        handle = draft.seal()
        assert megabytes("VmHWM") < before + 20 and megabytes("RssAnon") < 100
        assert handle.fetch().all() and draft.array.all()
    """
    with script(program, start(1, memory=256 * MB, copies=1).nodes[0].address) as child:
        assert child.wait(60) == 0


@pytest.mark.parametrize(
    "array, change",
    [
        ("worker.put(np.ones(1 << 20)).fetch()", "del array"),
        ("worker.put(np.ones(10)).fetch()", "del array"),
        ("worker.create(1 << 20).array", "del array"),
        ("(draft := worker.create(1 << 20)).array", "draft.seal()"),
    ],
)
def test_ucx_hears_when_an_address_stops_meaning_its_pages(cluster, tmp_path, array, change):
    """Or MPI would use an old registration for the next array there, and send the old pages."""
    need("cc")
    if not (ucs := ctypes.util.find_library("ucs")):
        leave_out("needs UCX, which comes with Open MPI: see the packages in .ci/run")
    listener = tmp_path / "unmapped.so"
    words = ["cc", *C_FLAGS, "-shared", "-fPIC", PROGRAMS / "unmapped.c", "-o", listener]
    subprocess.run(words, check=True)
    program = f"""
        import ctypes, sys, numpy as np, moorings
        ctypes.CDLL("{ucs}", ctypes.RTLD_GLOBAL)
        cache = ctypes.CDLL("{listener}")
        assert cache.listen_to_ucx() == 0
        worker = moorings.connect(sys.argv[1])
        array = {array}
        cache.remember(ctypes.c_void_p(array.ctypes.data))
        assert cache.is_remembered()
        {change}
        print(cache.is_remembered())
    """
    with script(program, cluster.nodes[0].address) as child:
        assert child.communicate(timeout=60)[0] == "0\n"


def test_a_late_answer_is_let_go_of_in_time_however_long_expulsion_takes(start, connect):
    node = start(2, memory=64 * MB, expel_after=7200).nodes[0]
    worker, watcher = connect(node), connect(node)
    handle = worker.put(bytes(16 * MB))
    with paused(node.pid):
        with pytest.raises(moorings.Timeout):
            handle.fetch(timeout=0.1)
        handle.drop()
    eventually(lambda: watcher.stats()["hosts"][node.id]["used_bytes"] < MB)


def test_a_worker_whose_boot_clock_is_ahead_has_its_nodes_lease(cluster):
    enter = ["unshare", "--map-current-user", "--time", "--boottime", "3600", "--fork"]
    if subprocess.run([*enter, "true"], capture_output=True).returncode:
        pytest.skip("needs time namespaces")
    program = "import sys, moorings; moorings.connect(sys.argv[1]).put(1, timeout=10).fetch()"
    words = [*enter, sys.executable, "-c", program, cluster.nodes[0].address]
    subprocess.run(words, check=True, timeout=60)


def test_a_worker_does_not_take_its_childrens_boot_clock_for_its_own(cluster):
    program = """
        import ctypes, pathlib, sys
        CLONE_NEWTIME = 0x80
        try:
            assert ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0
            pathlib.Path("/proc/self/timens_offsets").write_text("boottime -30 0")
        except (AssertionError, OSError):
            print("unable")
            sys.exit()
        import moorings
        print(moorings.connect(sys.argv[1]).put(1, timeout=10).fetch())
    """
    with script(program, cluster.nodes[0].address) as process:
        said = process.communicate(timeout=60)[0]
    if said == "unable\n":
        pytest.skip("needs time namespaces")
    assert said == "1\n"


@pytest.mark.parametrize("folder", ["short", "long" * 40], ids=["short", "long"])
def test_a_worker_with_a_relative_address_finds_its_node_after_chdir(
    cluster, tmp_path, monkeypatch, folder
):
    (tmp_path / folder).mkdir()
    monkeypatch.chdir(tmp_path / folder)
    os.symlink(cluster.nodes[0].address, "node.sock")
    with moorings.connect("node.sock") as worker:
        monkeypatch.chdir("/")
        assert len(worker.workers()) == 1 and worker.stats()["values"] == 0
        moorings.connect(worker.address).close()


# A worker that locks its memory costs its node none.

LOCKED_MEMORY = 32 * MB
NO_RIGHT = 77


@pytest.mark.parametrize(
    "when",
    [
        "before",
        pytest.param(
            "after", marks=pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3611")
        ),
    ],
)
def test_a_workers_mlockall_does_not_fill_its_nodes_store(start, when):
    source = f"""
        import ctypes, resource, sys, moorings
        resource.setrlimit(resource.RLIMIT_MEMLOCK, (0, 0))  # So only an unlimited right will do.
        early = {when == "after"} and moorings.connect(sys.argv[1])
        if ctypes.CDLL(None).mlockall(3):  # MCL_CURRENT | MCL_FUTURE
            sys.exit({NO_RIGHT})
        moorings.connect(sys.argv[1]).close()
    """
    node = start(2, memory=LOCKED_MEMORY).nodes[0]
    # It is killed at the first sign, since it would take over 4 GB.
    with script(source, node.address) as worker:
        while worker.poll() is None and shared_bytes(node) <= 2.25 * LOCKED_MEMORY:
            time.sleep(0.005)
    if worker.returncode == NO_RIGHT:
        pytest.skip("needs the right to lock any amount of memory")
    demand(
        shared_bytes(node) <= 2.25 * LOCKED_MEMORY, f"an empty node has {shared_bytes(node)} bytes"
    )
    assert worker.returncode == 0
