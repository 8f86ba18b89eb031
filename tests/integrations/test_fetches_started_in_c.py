"""The timeout of `moorings_ifetch` bounds its fetch."""

from support.faults import paused

SOURCE = r"""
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
    (source := tmp_path / "main.c").write_text(SOURCE)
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
