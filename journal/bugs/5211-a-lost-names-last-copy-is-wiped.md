# 5211. A host wipes the last copy of a value that a lost entry published

**The scene.** A value's backup takes the ticket of a publish, and misses its commit. An operator forces a recovery there, without the value's owner, and accepts.
The cluster ends the ticket, since its table has only the intent, and the backup frees the value. The owner comes back, finds that the group was retired or has a keeper that answers, and wipes its store.

A publish returns once the keepers of the name's *body* have applied it. So it may have been confirmed, if the value is in another group. The body's keepers then freeze, and their salvage lacks the value.

**The cause.** The rule asked whether another keeper had missed anything, and not whether it had kept it. The random trials of forced recoveries save values under open tickets only, so they never met a name.

**The fix.** A host notes the last entry that could have changed a name. If a recovery has lost that one, then each name that differs in the two tables makes its groups last, whoever answers.
A name that the cluster has replaced since counts too, as nothing says which entry made an edition. That costs a needless freeze at worst, and only after an entry about names was lost.

**What remains.** If no keeper of the value had applied a lost entry, all of them free it. That is what `recover --accept` accepts.

**Tests.** The first two of `crates/protocol/tests/hosts/freezes.rs`. We found it by reading. Eight runs on real nodes, with a cut amid a stream of publishes, all missed the window.
