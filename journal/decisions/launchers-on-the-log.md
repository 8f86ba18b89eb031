---
topic: The replicated log
summary: "One arbiter beside the launcher, and faults aimed at a leader."
---

# Launchers on the log

**The problem.** `LocalCluster`, `moorings up` and `moorings run` each supplied a registry: a directory, or a dictionary in the
launcher's memory that every node reached through its supervisor. With the registry gone, they must found a log with no new step for
the user, and still outlive the loss of any hosts.

| option | outcome |
| --- | --- |
| The hosts vote, as in a cluster that is started by hand. | Not chosen. A job of two hosts would stop when one fell silent, and one of five when three did. Before, it went on after losing any. It stays as `LocalCluster(voters=5)`, for tests. |
| The voter inside the launcher's Python process. | Not tried. The log would stall with the GIL and with Ctrl-Z, and the extension would need the whole daemon. |
| **One arbiter, a child of the launcher.** | Chosen. It fails with the launcher's host, as the job does anyway. It is started and cleared up by the code that `LocalCluster` already had for its nodes. |

**What followed from it.**

- The arbiter starts only once every host has called back, since only then does the launcher know at which of its addresses they reach it.
- Before, each answer from the registry carried the list of dead nodes, and every supervisor told its own node of each. Now the launcher
  tells the arbiter once. That is one `expel --dead` for each death, and not one for each survivor.
- The registry's traffic was also, by accident, how a supervisor noticed that its connection had broken. It now sends a ping each second.
- We expected to delete the extension's `Tls`. It stays: that connection still carries the order to stop and the news of a death, and
  either, if forged, would lose values.
- `LocalCluster` tells nobody of a death, and does not stop when its arbiter is killed. It is the tool for trying faults, such as a
  recovery. `up` and `run` do both.

**The checker.** A run's faults are drawn from its seed before it starts, and the proxies get them when they are forked. But nobody knows
then who will lead. Such a fault is drawn with no host. When it begins, the checker asks a node for the leader, and writes that to memory
which the proxies share. So the seed fixes when and how, but not whom.

**Its judge lost two excuses.** A host that was cut off from the registry alone could be expelled, and a cut of most hosts from it stopped
everything. Members now relay for each other, so neither explains anything while one well host reaches the arbiter.

**What the first runs found.** Most of their failures were every cluster stalling in the same seconds, on a shared machine. We first blamed
our own load, and then found that the machine was also losing up to 87% of its time to its host. Two were the system's.

- `expel --dead` took 6 s to refuse a host that still renews. It now refuses once that host has been heard over 1.5 s and three beats.
- An operator's question followed a detour only while it dialled. If a cut fell between the call and the answer, the host was reported late
  after 6 s, and `ls` left out its values. The checker lists at the very moment of its first cut. The question is now asked again when the
  path changes. The test is `test_an_operators_question_goes_round_a_cut_that_falls_before_its_answer`.

## A wait of over 5 s when the leader is lost

The check `leaders-lost`, with five voters, failed in two runs of four. [The cause was the round trips of a repair](repairs-in-few-round-trips.md).
