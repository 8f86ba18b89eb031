"""Bug 4021: after a skipped step whose team is let go of, later teams with names work."""

import contextlib
import json

from support import demand, script

RANK = """
import json, sys, moorings

worker, got = moorings.connect(sys.argv[1]), []
print(worker.id)
ids = input().split()
for day in range(1, 7):
    team = moorings.Team(worker, ids, name=f"day {day}")
    if day == int(sys.argv[2]):
        kept = team if sys.argv[3] == "True" else None
        continue
    try:
        field = team.put_global([day], team.rank, 2, step=day, timeout=1 if day == 2 else 60)
        got.append(None if field is None else field[...].tolist())
    except moorings.Error as error:
        got.append(repr(error))
print(json.dumps(got))
input()
"""


def scene(cluster, control=False):
    """Rank 1 skips day 2. In the control it keeps that day's team."""
    with contextlib.ExitStack() as stack:
        ranks = [
            stack.enter_context(script(RANK, node.address, skipped, control))
            for node, skipped in zip(cluster.nodes, [0, 2], strict=False)
        ]
        ids = [rank.stdout.readline().strip() for rank in ranks]
        for rank in ranks:
            print(*ids, file=rank.stdin, flush=True)
        got = json.loads(ranks[0].stdout.readline())[2:]
    return got != [[day, day] for day in range(3, 7)] and f"the root got {got}"


def test_the_teams_after_a_skipped_step_work_though_its_team_was_let_go_of(cluster):
    wrong = scene(cluster)
    demand(not wrong, wrong)
