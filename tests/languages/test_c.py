"""The C library, mostly through tests/programs/peer.c."""

import contextlib
import pickle
import re
import time

import numpy as np
import pytest

import moorings
from support import ROOT, SETTLE_SECONDS, await_empty, demand, eventually, noise
from support.faults import paused
from support.toolchain import PROGRAMS, cross_published_names, in_shared_memory, need

DTYPES = "? f4 f8 i1 i2 i4 i8 u1 u2 u4 u8 c8 c16".split()


@pytest.fixture(scope="module")
def peer(tools, tmp_path_factory):
    return tools.compile_c(PROGRAMS / "peer.c", tmp_path_factory.mktemp("peer"))


@pytest.fixture
def echo(tools, peer, cluster, a):
    def echo(body):
        a.send("peer", body)
        return a.recv(timeout=60).body

    with tools.start(peer, "echo", node=cluster.nodes[2]):
        yield echo


def assert_same(array, expected):
    np.testing.assert_array_equal(array, expected, strict=True)
    assert array.flags.f_contiguous == expected.flags.f_contiguous


def test_every_type_reaches_python_after_its_sender_has_gone(tools, peer, cluster, a):
    tools.run(peer, "types", node=cluster.nodes[2])
    for dtype in DTYPES:
        with a.recv(timeout=60).body as handle:
            assert_same(handle.fetch(), np.arange(6).reshape(2, 3).astype(dtype))
    await_empty(a)
    assert a.stats()["expelled"] == 0


def test_a_host_may_die_as_soon_as_a_program_has_exited(tools, peer, cluster, a):
    with tools.start(peer, "flood", node=cluster.nodes[2]) as program:
        a.recv(timeout=60)
        with paused(cluster.nodes[0].pid):
            program.communicate("\n", timeout=20)
            cluster.nodes[2].kill()
            cluster.nodes[2].restart(repaired=False)
    assert [a.recv(timeout=10).body for _ in range(100)] == [(bytes(30_000), [])] * 100


def test_values_keep_their_type_shape_and_order(echo, a):
    arrays = [np.arange(24).reshape(2, 3, 4).astype(t, order=o) for t in DTYPES for o in "CF"]
    arrays += [np.array(1.5), np.zeros((3, 0)), np.ones((1,) * 15), noise(5 << 20)]
    _, copies = echo([a.put(array) for array in arrays])
    for copy, array in zip(copies, arrays, strict=True):
        assert_same(copy.fetch(), array)
    del copy, copies
    assert echo(a.put(b"bytes"))[1][0].fetch() == b"bytes"
    await_empty(a)


def test_a_slice_is_along_the_slowest_axis(echo, a):
    array = np.arange(60.0).reshape(4, 3, 5)
    _, parts = echo((b"slice", a.put(array), a.put(np.asfortranarray(array)), a.put(b"abcd")))
    assert_same(parts[0].fetch(), array[1:3])
    assert_same(parts[1].fetch(), np.asfortranarray(array[..., 1:3]))
    assert parts[2].fetch() == b"bc"


def test_a_slab_is_along_every_axis_whether_or_not_its_host_has_the_value(echo, a, c):
    for order in "CF":
        array = np.arange(60.0).reshape((4, 3, 5), order=order)
        handle = a.put(array)
        for _ in "perhaps far", "near":
            assert_same(echo((b"slab", handle))[1][0].fetch(), array[1:4:2, :, 2:5:2].copy(order))
            a.send("c", handle)
            c.recv(timeout=10).body.fetch()
    assert re.match(b"11: .* axis 2, whose length is 4", echo((b"slab", a.put(array[..., :4])))[0])
    assert re.match(b"11: the value has rank 2, not 3", echo((b"slab", a.put(array[0])))[0])


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("shape", [(5, 1), (1, 5), (1, 5, 1)])
def test_one_row_or_column_keeps_its_order(a, shape, order):
    array = np.arange(5.0).reshape(shape, order=order)
    handle = a.put(array)
    assert handle.fetch().strides == array.strides
    np.testing.assert_array_equal(handle.fetch_rows(-2, None), array[-2:], strict=True)


def test_bodies_of_bytes_and_handles_cross_both_ways(echo, a):
    assert echo(b"\0\x0a\xff") == (b"\0\x0a\xff", [])
    assert echo("sjø") == ("sjø".encode(), [])
    assert echo(None) == (b"", [])
    long = bytes(noise(1 << 20))
    data, handles = echo((long, [a.put(b"%d" % i) for i in range(200)]))
    assert data == long
    assert [handle.fetch() for handle in handles] == [b"%d" % i for i in range(200)]


def test_what_only_python_can_read_is_an_error_and_leaks_nothing(echo, a):
    with a.put(b"x") as handle:
        for body in {"sst": handle}, (3, handle), (b"two", b"strings", handle), {handle}:
            assert echo(body)[0].startswith(b"12: a body that only Python can read")
    for value in {}, "sjø":
        assert re.match(b"11: .* is a Python object", echo(a.put(value))[0])
    for array in np.zeros(2, ">f8"), np.zeros(2, "f2"), np.zeros(2, "i4,i4"), np.zeros((1,) * 16):
        assert re.match(b"11: .* only Python can read", echo(a.put(array))[0])
    await_empty(a)


def test_tickets_cross_both_ways(tools, peer, cluster, a, b, c):
    with tools.start(peer, "tickets", node=cluster.nodes[2]) as process:
        a.send("peer", a.dumps((b"step 3", [a.put(b"one"), a.put(b"two")]), to="peer"))
        assert process.wait(60) == 0
    addressed, lone = (a.recv(timeout=60).body[0] for _ in range(2))
    with pytest.raises(moorings.BadHandle):
        c.loads(addressed)
    for worker in a, b:
        data, handles = worker.loads(addressed)
        assert (data, [handle.fetch() for handle in handles]) == (b"step 3", [b"one", b"two"])
    del handles
    assert c.loads(lone).fetch() == b"two"
    await_empty(a)


def test_published_names_cross_both_ways(tools, peer, cluster, a):
    cross_published_names(tools, peer, cluster, a, "from/c")


def test_misuse_gives_codes_and_messages(tools, peer, cluster, a):
    tools.run(peer, "misuse", node=cluster.nodes[2])
    await_empty(a)


def test_an_argument_may_lie_in_the_result(tools, peer, cluster):
    tools.run(peer, "again", node=cluster.nodes[2])


def test_a_deadline_that_has_passed_is_no_wait_for_ever(tools, peer, cluster):
    tools.run(peer, "late", node=cluster.nodes[2])


def test_a_program_can_be_checked_with_valgrind(tools, peer, start, connect):
    need("valgrind")
    cluster = start(2, memory="64MiB")  # valgrind has few addresses to give.
    a = connect(cluster.nodes[0], "a")
    tools.run("valgrind", "--quiet", "--tool=none", peer, "types", node=cluster.nodes[1])
    assert a.recv(timeout=60).body.shape == (2, 3)


def test_a_fetched_array_is_not_a_copy_and_outlives_the_node(tools, peer, cluster, a):
    with tools.start(peer, "orphan", node=cluster.nodes[2]) as process:
        a.send("peer", a.put(np.arange(100_000.0)))
        assert in_shared_memory(int(process.stdout.readline(), 16), process.pid)
        cluster.nodes[2].kill()
        process.stdin.close()
        assert process.wait(60) == 0


def test_threads_share_a_worker_but_not_an_error(tools, peer, cluster, a):
    tools.run(peer, "threads", node=cluster.nodes[2])
    texts = [bytes(a.recv(timeout=60).body.fetch()).decode() for _ in range(800)]
    for name in "north", "east", "south", "west":
        assert [text for text in texts if name in text] == [f"{name} {i}" for i in range(200)]
    await_empty(a)


def test_cmake_links_both_libraries_and_the_header_is_cxx_too(tools, cluster, a, tmp_path):
    need("cmake", "c++")
    (tmp_path / "plus.cc").write_text(
        "#include <moorings.h>\nint main() { return *moorings_last_error(); }\n"
    )
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.16)
        project(user C CXX)
        find_package(Moorings {moorings.__version__} REQUIRED)
        add_executable(alone {PROGRAMS}/peer.c)
        target_link_libraries(alone Moorings::c_static)
        add_executable(plus plus.cc)
        target_link_libraries(plus Moorings::c)
    """)
    tools.run("sh", "-c", "cmake -B build && cmake --build build && build/plus", cwd=tmp_path)
    assert "libmoorings" not in tools.run("ldd", tmp_path / "build/alone")
    tools.run(tmp_path / "build/alone", "misuse", node=cluster.nodes[2])
    assert tools.pkg_config("--modversion") == [moorings.__version__]


def test_fortran_and_python_repeat_the_headers_constants():
    header = (ROOT / "crates/c/include/moorings.h").read_text()
    in_c = dict(re.findall(r"moorings_(\w+)(?: =)? (\d+)\b", header.lower()))
    fortran = (ROOT / "bindings/fortran/moorings_c.inc").read_text()
    in_fortran = dict(re.findall(r"\b(?:moorings_|dtype_|(?=max_rank))(\w+) = (\d+)", fortran))
    assert in_fortran.items() <= in_c.items()
    unsigned = {"uint8", "uint16", "uint32", "uint64"}
    assert in_c.keys() - in_fortran.keys() == unsigned | {"c_order", "fortran_order"}
    assert f"\nID_BYTES = {in_c['id_bytes']}\n" in (ROOT / "python/moorings/mpi.py").read_text()


def test_a_ticket_that_only_python_can_read_is_not_spent(tools, peer, cluster, a):
    with a.put(noise(1 << 20, 1)) as handle:
        ticket = a.dumps({"sst": handle})
    with tools.start(peer, "unreadable", node=cluster.nodes[2]) as child:
        a.send("peer", ticket)
        assert child.wait(60) == 0
    time.sleep(SETTLE_SECONDS)
    assert_same(a.loads(ticket)["sst"].fetch(), noise(1 << 20, 1))
    await_empty(a)


# C can override `--ticket-ttl` with an endless `ttl`, as Python can.

ENDLESS_TTL = r"""
#include <math.h>
#include <moorings.h>
#include <stdio.h>

int main(void) {
    static double sst[1000];
    moorings_worker worker;
    moorings_handle handle;
    moorings_ticket ticket;
    moorings_message message;
    moorings_layout layout = {.dtype = MOORINGS_FLOAT64, .rank = 1, .shape = {1000}};
    moorings_body body = {.handles = &handle, .handle_count = 1};
    moorings_terms terms = {.ttl = INFINITY};
    if (moorings_connect(NULL, NULL, 60, &worker) ||
        moorings_put(worker, sst, &layout, NULL, 60, &handle) ||
        moorings_dumps(worker, &body, &terms, 60, &ticket))
        return 1;
    moorings_drop(handle);
    puts("made");
    fflush(stdout);
    getchar();
    puts(moorings_loads(worker, ticket.data, ticket.nbytes, 60, &message)
         ? moorings_last_error() : "loaded");
}
"""


def test_an_infinite_ttl_overrides_the_nodes_default(tools, start, connect, tmp_path):
    (source := tmp_path / "main.c").write_text(ENDLESS_TTL)
    program, cluster = tools.compile_c(source, tmp_path), start(2, ticket_ttl=1)
    worker = connect(cluster.nodes[0])
    with tools.start(program, node=cluster.nodes[0]) as child:
        assert child.stdout.readline() == "made\n"
        pickle.dumps(worker.put(bytes(1000)))  # This later ticket does lapse.
        eventually(lambda: worker.stats()["values"] <= 1)
        time.sleep(2 * SETTLE_SECONDS)
        said, _ = child.communicate("\n", timeout=60)
    demand(said == "loaded\n", said)


# The timeout of `moorings_ifetch` bounds its fetch.

STARTED_FETCH = r"""
#include <moorings.h>
#include <stdio.h>

int main(void) {
    moorings_worker worker;
    moorings_message message;
    moorings_request request;
    if (moorings_connect(NULL, "model", 60, &worker)) return 1;
    if (moorings_recv(worker, 60, &message)) return 1;
    puts("ready");
    fflush(stdout);
    for (double timeout; scanf("%lf", &timeout) == 1; fflush(stdout)) {
        if (moorings_ifetch(message.body.handles[0], timeout, &request)) return 1;
        moorings_status status = moorings_wait(request, 15, NULL);
        puts(status == MOORINGS_UNAVAILABLE ? "unavailable" : status ? "other" : "fetched");
    }
}
"""


def test_a_started_fetch_ends_at_its_timeout_and_can_be_started_again(
    tools, start, connect, tmp_path
):
    (source := tmp_path / "main.c").write_text(STARTED_FETCH)
    cluster = start(2)
    maker, keepers = connect(cluster.nodes[0]), [node.pid for node in cluster.nodes]
    handle = maker.put(bytes(1_000_000))
    with tools.start(tools.compile_c(source, tmp_path), node=cluster.add_node()) as child:

        def fetch(timeout):
            print(timeout, file=child.stdin, flush=True)
            return child.stdout.readline().strip()

        maker.send("model", handle)
        child.stdout.readline()
        with paused(*keepers):
            assert fetch(1) == "unavailable"
        assert fetch(60) == "fetched"


# A rank in C takes part in a call even if it gives no place for the result.

NULL_RESULT = r"""
#include <moorings.h>
#include <stdio.h>

int main(int count, char **arguments) {
    moorings_worker worker;
    moorings_team team;
    moorings_id own;
    moorings_message unused;
    moorings_box place = {.rank = 1, .shape = {1}};
    if (moorings_connect(NULL, NULL, 60, &worker) || moorings_worker_id(worker, &own)) return 1;
    const char *ids[] = {arguments[1], own.text};
    if (moorings_team_up(worker, ids, 2, &team)) return 1;
    puts(own.text);
    fflush(stdout);
    for (double day = 1; day < 3; day++) {
        moorings_section tile = {.data = &day};
        tile.layout = (moorings_layout){.dtype = MOORINGS_FLOAT64, .rank = 1, .shape = {1}};
        place = (moorings_box){.rank = 1, .offset = {1}, .shape = {2}};
        moorings_message *result = day == 1 && count == 2 ? NULL : &unused;
        moorings_put_global(team, &tile, &place, NULL, 0, NULL, 10, result);
    }
    moorings_close(worker);
}
"""


def test_a_null_result_does_not_leave_a_rank_a_step_ahead(tools, cluster, a, tmp_path):
    (source := tmp_path / "main.c").write_text(NULL_RESULT)
    with tools.start(tools.compile_c(source, tmp_path), a.id, node=cluster.nodes[1]) as child:
        team = moorings.Team(a, [a.id, child.stdout.readline().strip()])
        got = []
        for day in 1.0, 2.0:
            with contextlib.suppress(moorings.Refused, moorings.PeerGone):
                got.append(team.put_global([day], 0, 2, timeout=10)[...].tolist())
    assert got
    demand(all(own == other for own, other in got), got)
