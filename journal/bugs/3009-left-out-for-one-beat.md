# Bug 3009: a node that a recovery left out withholds the last copy

**Found by.** A model that tested the log.

**How it shows.** Of three idle hosts, C is cut off for 0.8 s. Then A dies, B hangs, and the operator recovers on C. B wakes with the only copy of a checkpoint, and halts. No command gets the copy out. With no cut, B comes back.

**Cause.** `crates/control/src/control/mod.rs` halts a node that has applied any entry beyond the fork, even a beat, which changes no group or name. Beats come every 0.5 s.

**Fix.** Such a node [goes back](../superseded/going-back.md): it ends its workers, takes the new generation's table, and joins again with its copies.

**Test.** `test_a_node_that_a_recovery_left_out_serves_its_copies_despite_lost_beats`, in `tests/fetches/test_lost_values.py`. Views are lost too in `test_hosts_that_ran_on_bring_their_copies_once_the_cut_heals`, and in `hosts_that_were_left_out_and_went_on_join_the_recovered_log` in `crates/control/tests/log`.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). A recovery now waits for such a host, as `test_a_paused_node_is_waited_for_and_serves_its_copies_despite_lost_beats` shows. Its second scene is `the_others_run_on_and_change_names`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
