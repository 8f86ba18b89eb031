# Bug 103: a large put raised `StoreFull` while smaller puts, backups and fetches took the room

**How it showed.** Many times its size came free during its 20 s, and all went to others.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only smaller puts on the same host gave way to it, and only for 5 s. Backups and fetches never did, and nothing gave way to a large backup.

**Fix.** `daemon/precedence.rs` has one rule for puts and backups. The largest that has been refused has the claim, and later, smaller ones give way once one of them has been refused too. The claim lasts for as long as an eighth of what it lacks comes free every 5 s, so one that can never fit holds nobody up for long.
A backup does not give way while this host has unsaved puts of its own, since two full hosts would wait for each other.
On a host that spills, fetches and backups overdraw and are hardly ever refused. They pause for 2 s in every 4 while a claim stands, in which the disk makes the room.

**Cost.** On a full host a small put or backup may wait for as long as a large one is gaining. On one that spills, a fetch may wait 2 s while a put does.
What remains: on a host with no disk, fetches never give way, since reading is how a full host frees memory. Readers that always have an array there can keep a put out, and the store is then really full.

**Test.** `test_small_values_do_not_take_all_the_room_that_a_large_one_waits_for`, in three cases, `test_readers_do_not_keep_a_large_put_out_of_a_host_that_spills`, and `a_claim_holds_the_line_only_while_its_room_is_coming`. The first is stricter than `small_puts_do_not_starve_a_large_one`, which stays.

**Attacked.** A second reader ran two full hosts against each other for 30 s, with puts of 2, 9 and 20 MB in stores of 32 MB, with and without a disk. None failed, and none waited over 1.1 s.
Beside ten workers that kept trying puts that could never fit, no small put failed, but they waited up to 7 s. What remains breaks no promise, since that store is full.
