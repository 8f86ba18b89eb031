# Bug 1444: a checkpoint that was lost on the spill disks was not among `lost_names`, and `why` called it stored

**How it showed.** Both spilled copies of a published array were damaged, and a fetch had raised `ValueLost`. `status` counted one lost value but no lost name, `ls` named no checkpoint, and `why` said nothing of a loss.

**Found by.** A tester of the operator's commands. It is the rest of [281](281-status-hides-a-value-without-bytes.md).

**Cause.** `add_names` and `holders`, in `crates/daemon/src/admin/operations/mod.rs`, went only by groups.

**Fix.** A keeper also names the published tickets that hold what it can't give. A name whose present edition has such a ticket is listed beside its value, as lost or unavailable. An edition that was replaced does not count.
A keeper that is asked about one value says whether it has been called lost. `why` then says so, and `stored` is false.

**Cost.** A new field in a node's answer to a survey, in wire version 33. A keeper with such a value takes one more pass over its tickets, and the look reads the registry.

**Test.** `test_a_checkpoint_with_no_good_copy_is_named_as_lost`.

**Attacked.** A tester reran the first script, which passed, and saw the new test fail on the code before and pass in every run beside load. The lost names were right for two names of one value, a value in a container and a large published body, with both copies damaged, or one and its backup killed. With one good copy nothing was called lost, and with that copy paused the names were called unavailable. Values that had been saved again were not tried.
