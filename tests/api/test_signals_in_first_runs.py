"""Bug 4132: a signal that lands in a first run's import of `numpy.ma` becomes another error."""

from support import script

RANK = """
import sys, moorings, numpy

with moorings.connect(sys.argv[1]) as worker:
    team, tile = moorings.Team(worker, [worker.id]), numpy.ones(4)
    before = set(sys.modules)
    team.plan(0, 4, numpy.s_[:]).run(tile, out=numpy.empty(4))
    assert team.put_global(tile, 0, 4)[...].sum() == 4
    print(sorted(set(sys.modules) - before))
"""


def test_a_teams_first_calls_import_nothing_that_a_signal_could_spoil(cluster):
    with script(RANK, cluster.nodes[0].address) as rank:
        assert rank.stdout.readline().strip() == "[]"
