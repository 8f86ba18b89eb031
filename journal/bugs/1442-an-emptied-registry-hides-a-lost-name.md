# Bug 1442: on an emptied or old registry, `status` and `ls` counted no lost name

**How it showed.** A published name's keepers had died, and `status` counted one lost name. Once etcd had been emptied it said "0 unavailable, 0 lost", with `names_unread` false, though the node had stalled.

**Found by.** A tester of the operator's commands.

**Cause.** `editions`, in `crates/daemon/src/publications/stored.rs`, believed whatever the registry listed. Every other reader checks its lease, and whether a restore has left the names unsettled.

**Fix.** It checks both. `names_unread` is then true, and both commands say that names may hold more.

**Cost.** Three more reads of the registry for each look, while some group is out of reach or lost.

**Test.** `test_a_lost_name_is_not_counted_as_none`, and `test_nor_is_one_that_only_an_absent_keeper_knows` for unsettled names.

**Attacked.** A tester reran the first script, which passed, and saw the new tests fail on the code before and pass in every run beside load. No other kind of damage to the registry was tried.
