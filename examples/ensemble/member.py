"""A member of the ensemble in Python: member.py RESULT_FILE ASSIMILATOR_ID...

Rank 0 also leads: it passes everyone's states to the assimilators, and their analysis back to all.
It touches only handles, so the states go straight from their hosts to the assimilators'.
"""

import itertools
import sys

import numpy as np
import ocean

import moorings
import moorings.mpi

LEAD = 0
BANDS = 6
# How long to wait for an answer before asking who is still alive.
QUIET_SECONDS = 0.5


class Assimilators:
    """Runs tasks on whichever assimilators are alive."""

    def __init__(self, worker, ids):
        self.worker, self.ids, self.turns = worker, list(ids), itertools.count()

    def analyse(self, cycle, states):
        edges = [ocean.NY * band // BANDS for band in range(BANDS + 1)]
        bands = self.run({("band", cycle, *rows): states for rows in itertools.pairwise(edges)})
        [analysis] = self.run({("join", cycle): bands})
        return analysis

    def run(self, tasks):
        """Holds the tasks' handles until all are answered, so that any can be given out again."""
        given: dict = {}
        answers: dict = {}
        while len(answers) < len(tasks):
            for task, handles in tasks.items():
                while task not in answers and given.get(task) not in self.ids:
                    given[task] = self.ids[next(self.turns) % len(self.ids)]
                    self.send(given[task], (task, handles))
            try:
                task, answer = self.worker.recv(timeout=QUIET_SECONDS).body
                # A task that was given out twice may be answered twice.
                if task in tasks:
                    answers[task] = answer
            except moorings.Timeout:
                for id in list(self.ids):
                    self.send(id, None)
        return [answers[task] for task in tasks]

    def send(self, id, body):
        try:
            self.worker.send(id, body)
        except moorings.PeerGone:
            self.ids.remove(id)
            if not self.ids:
                raise
            print(f"assimilator {id} is gone; its tasks go to the others", flush=True)


def hand_in(team, sst):
    """Gives the lead a handle to each member's state."""
    with team.put(sst, to=LEAD) as state:
        request = team.isend(state, LEAD)
    states = [team.recv(rank) for rank in range(team.size)] if team.rank == LEAD else None
    request.Wait()
    return states


def main(result_file, *assimilator_ids):
    with moorings.mpi.connect() as team:
        assimilators = Assimilators(team.worker, assimilator_ids)
        sst = ocean.initial_state(team.rank)
        for cycle in range(ocean.CYCLES):
            sst = ocean.forecast(sst)
            states = hand_in(team, sst)
            with team.bcast(states and assimilators.analyse(cycle, states), LEAD) as analysis:
                sst = ocean.nudge(sst, analysis.fetch())
            if team.rank == LEAD:
                print(f"cycle {cycle}: one analysis of {team.size} members", flush=True)
        if states := hand_in(team, sst):
            np.save(result_file, team.worker.fetch_many(states))


if __name__ == "__main__":
    main(*sys.argv[1:])
