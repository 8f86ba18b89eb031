---
topic: The replicated log
summary: "A real log for seeds and a perfect one for searches."
---

# Simulating the log

The simulator and the model of leases played the registry themselves: a map with a compare-and-swap, which was right
whenever it answered. With the registry gone, something had to take its place, and thousands of seeds had to keep
their meaning.

## The options

| option | for | against |
| --- | --- | --- |
| A perfect log: one `Table` and one `Sequencer`, with instant commits | Small, and it can be cloned and hashed. | It runs no Raft, feed or relaying, which is where the new code is. |
| Every process runs the real `Control` | Nothing is imitated. | `Control` can't be cloned, so no search can use it. Each seed costs more. |

Both are used. The model of leases (`testing/model/src/leases.rs`) searches every placing of a few pauses, cuts, outages,
elections and late requests over the perfect log. The simulator runs the real one, on one arbiter, or with `--voters` on
three arbiters or on the hosts. Whoever is first given an entry says what it is, and the oracle judges that view.

## How the faults were carried over

| was | is |
| --- | --- |
| The registry fails, and a write may land up to 60 s late. | The log's packets are lost, or held up for 60 s, or the arbiter is paused. |
| A host is cut from the registry. | All its packets of the log are lost. A cut from the arbiter alone would be weaker, since members relay. |
| A host hears the registry late. | Its loop is given entries late. |
| A frozen process wakes after another has its address. | The machine reboots, and an operator calls the old store dead. The simulator has one process to an address, so two that live at once are left to `hosts/joins.rs`. |
| The registry goes back (`rollbacks.rs`). | Nothing. No state is on a disk. |
| An operator's word that a node is dead was carried out at once. | The leader weighs it, and the command ends after 8 s. |

The oracle lost one second's strictness, and gained some. A cut is now survived for 27 s and not 29, as designed. A host
that ends its own membership is judged like one that the log marks. An expulsion is refused if all but 26 s of the silence
was a suspension, and a node may be struck only if it has not been heard for 1.5 s.

## What it found

- **A renewal that was heard twice put off an expulsion by a whole lease.** The model copied a host's renewal, paused the
  host, and let the copy arrive 30 s later. The leader now ignores one that a later renewal has overtaken.
- **A host that woke to several views acted on each.** A long put began three times, where two is right. The registry had given only
  the latest view. The log now tells the host which view its burst leads to, and the host skips the rest.
- **A suspension expelled a host that had only just joined** (seed 31), because it knew only a cluster time from before an outage.
  A stop is now judged only after a first lease, since before that there are no workers.
- **A leader dropped a draining voter while two of the other four were dead** (seed 942), and the log stopped. For 1.5 s a dead voter
  looks fit. No voter is now dropped unless most of the rest have just been heard.
- The other failures were the simulator's own. With `--voters`, its oracle had to learn that a cut between hosts can stop renewals, and that a
  stranded host's silence goes on into a pause. A trial whose deaths race a change of voters, and take the majority, now ends
  with no verdict on progress. The test fails if over 1% do. The first three were these:
  - A mark and its view come in one step, so the oracle saw the node gone before it saw why: 47 of 200 seeds.
  - The oracle took a node for dead as soon as an operator said so. The leader now refuses a wrong word, so 3 of 400 seeds with
    `--slow` counted a sound copy as lost. I first blamed the new rule for an isolated owner, which was innocent.
  - A reboot that the voters could not spare became a pause, and the operator called that live host dead for ever.

- **A node could be struck 1.5 s after the last beat that heard it** (seed 1491), where the design says 2 s. Its silence now starts at that beat.
- The oracle judged a stranded host by the members of the moment, which can change before the host hears of its stranding: 6 of some 26,000 seeds.

## Still open

  no longer sends the last voter away, so nothing tests this.

## What it costs

100 seeds of `--aimed --tight` took 74 s of processor time, against 22 s before, on a busy machine. Most is in a few
seeds of 14 hosts. There a partition has every host doubted, so every host tries every other, about 35 probes a second each, and
the view changes up to 20 times a second as full newcomers take turns. Both grow with the cluster, and matter at scale.

## Not simulated

Names are in the model and in `hosts/`, and not in the trials. Nor are hang-ups, or `begin_to_stop`. The loss of most voters [came later](simulating-recover.md).
