---
topic: The replicated log
summary: "How a job goes on when its one arbiter dies."
---

# A launcher replaces its arbiter

**Problem.** `moorings run`, `up` and `LocalCluster` have one voter, so that any host may be lost. Its death stopped the whole cluster, and with it every value that the job had not saved ([bug 3275](../bugs/3275-one-arbiter-stops-everything.md)).
That page gave it up, because no recovery without the only voter was whole. But whatever a program has been told, its own host has applied. So if every host answers, nothing that anyone knows of is lost.

**Rule.** The launcher starts a successor at the same address and socket, which proves the last arbiter dead. It then runs plain `moorings recover` there until the successor has joined. It never forces, so a silent host holds the recovery up, and the launcher says so after 10 s.

## Where the logic lives

| option | |
| --- | --- |
| A thread in the launcher, as `run` and `up` had to watch the arbiter | In a `LocalCluster` that is the user's process. A thread there makes Python 3.12 warn at each fork, waits for the GIL, and must hold no reference to a cluster that stops when its last one goes. |
| In the arbiter: a flag by which a successor recovers unasked | The cleanest for the simulator, but something must still start the successor, and tell the user why it waits. |
| **In `_supervisor.py`** | It is already the arbiter's parent under all three launchers, and wakes every 0.1 s. Chosen. |

The launcher learns the successor's pid and id from a file that it reads when asked, so `cluster.arbiter` always stands for the latest.
The loop ends when the successor prints its ready line, and not by reading `recover`'s words. That also covers an arbiter that was stopped in order: it has passed its vote to a host, `recover` refuses, and the successor simply joins.

A recovery took 3.5 s from the kill, of which 3 s is the survey that `recover` always waits out.

## Trial

24 jobs of two to six hosts ran `tests/programs/ring_of_days.py` under `--checkpoint`, four at a time on three cores. Each had its arbiter killed three times, with gaps aimed at the moment at which a recovery ends, and the last just before the save.
23 ended right, with every name saved as it was last published. In the other, two successors in a row were killed just before they had recovered. The log stood still for over 10 s, and a `lookup` ran out of its default time. None gave a wrong answer or fell into doubt.

## A host that ends with the arbiter

Before, such a job failed at once. With only the rule above it would hang until its time limit, since the dead host never answers. The launcher has seen that process end, but may not force.
So it proves the death in the same way, by a successor at the host's address that leaves once it has joined. The recovery is then in doubt, which only an operator ends while the job runs.

*The next two paragraphs are superseded by [A job that can only be salvaged](jobs-that-are-only-salvaged.md).*

The last save is the exception. The names in doubt are an earlier state of the same log, and so no worse than the previous save, which is an earlier one still. To refuse would lose all of them. So the launcher accepts, saves, and exits with 125.

A host that vanishes with its supervisor, at the same time as the arbiter's process, can't be proved dead. That job waits for an operator, and so does one with a host that stays silent. If it ends meanwhile, its last save fails, and the launcher names `moorings salvage`.
It does not run that itself, since it has been given no empty directory to write to.

## Cost

A program that kills `cluster.arbiter` to rehearse `moorings recover` now races with the launcher. It gives `restart_arbiter=False`, as five of our own tests do.
