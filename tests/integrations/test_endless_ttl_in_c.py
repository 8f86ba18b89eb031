"""C can override `--ticket-ttl` with an endless `ttl`, as Python can."""

import pickle
import time

from support import SETTLE_SECONDS, demand, eventually

SOURCE = r"""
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
    (source := tmp_path / "main.c").write_text(SOURCE)
    program, cluster = tools.compile_c(source, tmp_path), start(2, ticket_ttl=1)
    worker = connect(cluster.nodes[0])
    with tools.start(program, node=cluster.nodes[0]) as child:
        assert child.stdout.readline() == "made\n"
        pickle.dumps(worker.put(bytes(1000)))  # This later ticket does lapse.
        eventually(lambda: worker.stats()["values"] <= 1)
        time.sleep(2 * SETTLE_SECONDS)
        said, _ = child.communicate("\n", timeout=60)
    demand(said == "loaded\n", said)
