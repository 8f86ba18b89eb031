# Bug 3008: an `expel --dead` that failed destroys a host that is back

**Found by.** A model that tested the log.

**How it shows.** A host is paused with the last copy of a checkpoint. Two of three arbiters are paused just before the leader appends its death, and the command fails. The host wakes and answers. Then the arbiters wake, and the checkpoint is lost: in about one cluster of six. It is what is left of bug 6.

**Cause.** The evidence is weighed only before the entry is appended (`crates/protocol/src/table/sequencer/orders.rs`). Once that is committed the group is lost, and the host wipes its copies.

**Fix, in part.** The leader appends a death only just after a majority has taken another entry, which it makes for the purpose, and only if the host is still silent then.
The majority used to have half a second, since the last beat, in which to go. Now it must go within one round trip.

**Given up** for that round trip. The suggested rule was that a death takes effect only if the host is still silent after it is committed. That is what we built, and it only moves the question to the second entry.
Some entry has to be the last. Say that the voters have it in their sockets as they are paused. When they wake, it may have been committed: a leader that has died since may have had their answers, and its workers `ValueLost`, which is final.
So they must commit it, though the host is back. The command then says that its outcome is unknown.

To salvage the struck host's bytes under new ids can't mend it either. Every handle and ticket has the old id, for which `ValueLost` is final. A name could be given the new ids, but that is a `publish` which nobody made:
a lookup would give an object after an earlier one had called it lost, and its program had started afresh.

**Test.** `no_death_is_appended_once_the_majority_has_been_gone_for_a_round_trip`, in `crates/control/tests/log`, tries the pause at each millisecond. `a_death_is_not_committed_after_its_host_has_returned` shows what is left, and is expected to fail.
`test_an_expel_dead_that_failed_spares_a_host_that_is_back`, in `tests/fetches/test_lost_values.py`, could still hit that moment, so it keeps its mark.

## How it ended

The death can still be committed late, but the host now [freezes](../decisions/freezing.md) with its last copies, and `moorings salvage` saves them. The objection above was to giving them new ids unasked. An operator's `load` is a publish that somebody made. The tests are `a_host_that_is_struck_late_freezes_with_its_copies`, `test_an_expel_dead_that_failed_destroys_no_copy_of_a_host_that_is_back`, and those of `tests/fetches/test_lost_values.py`.
