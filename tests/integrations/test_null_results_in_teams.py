"""A rank in C takes part in a call even if it gives no place for the result."""

import contextlib

import moorings
from support import demand

SOURCE = r"""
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
    (source := tmp_path / "main.c").write_text(SOURCE)
    with tools.start(tools.compile_c(source, tmp_path), a.id, node=cluster.nodes[1]) as child:
        team = moorings.Team(a, [a.id, child.stdout.readline().strip()])
        got = []
        for day in 1.0, 2.0:
            with contextlib.suppress(moorings.Refused, moorings.PeerGone):
                got.append(team.put_global([day], 0, 2, timeout=10)[...].tolist())
    assert got
    demand(all(own == other for own, other in got), got)
