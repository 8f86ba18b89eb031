# 3931: a reinstated keeper overrules the first

**Found by** a model that tested the fixes of the log.

**How it shows.** A group is repaired onto a host in entries that a recovery loses. That host comes back first, and the group's first owner, which was only cut off, 2 s later. The owner then discards what only it has:

- A checkpoint that the lost entries had replaced, and that is current again. Its `lookup` raises `Unavailable`: it "means an object which has been freed".
- An open ticket that was made after the other host had fallen silent and been replaced in turn. Its load raises `HandleExpired`.

If the owner is back first, both are kept. Before the fix of [bug 3641](3641-going-back-discards-a-repaired-copy.md) they were kept in this order too.

**Promise.** After `recover`, every value that a live host keeps is there. An open ticket holds until its first load.

**Cause.** `Change::Reinstate` makes the returning host the only keeper that is a member, and so the owner. A keeper that returns later follows its inventory. `table/dormant.rs` shows that nothing was confirmed since the recovery, but not that the host has all that the other keepers have.

**Fix.** The fix of bug 3641 was undone, and that bug was later fixed with reserves, which never overrule a keeper. At the time we saw no small repair: either host may have what the other lacks, and a group has one owner's inventory. [The options](../superseded/going-back.md#places-that-a-lost-view-gave) are with the design.

**Test.** Both in `tests/faults/test_keepers_that_return_after_an_heir.py`.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `an_owner_returns_with_an_object_that_was_replaced`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. The ticket is in `only_a_ticket_that_was_made_since_holds_a_value`.
