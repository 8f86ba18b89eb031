# Bug 16: a repair pulled the same values for ever

**How it showed.** A host had made 600 open tickets of one carried value. A repair that went there never ended, and never moved to an empty host.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each ticket saves the value again under a new id, sharing its bytes. The protocol counts each as kept, and the store only one. So the store gave the repair room,
and the protocol threw the copy away as beyond the capacity.

**Fix.** Only the store judges a repair's room. The protocol's count is used just for a copy that got its room as a fetch, and that is pulled again at most once.

**Cost.** None.

**Test.** `test_a_repair_ends_on_a_host_whose_tickets_share_one_values_bytes` fails on the old code. `a_copy_that_the_driver_found_room_for_is_not_pulled_again` has the rule alone.

**Attacked.** A second reader read the fix, and ran its test and the script that first showed it again, under load. No new case was tried.
