# Bug 58: a container did not hold a handle that `__getstate__` pickled

**How it showed.** The container's first fetch worked, and its second raised `HandleExpired`. A published
object and a reusable ticket had the same fault.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The inner `pickle.dumps` made an open ticket, which the first load spent.

**Fix.** While a value, a ticket or a published object is being pickled, a handle in an inner pickle joins the
outer one's handles, and is written as its value's id. A load finds it among those. A message is loaded once,
so it keeps the ticket too.

At first such a handle had no ticket in force, so a pickle that `__getstate__` kept out of its state held nothing, and its value was freed early. Now it has an open ticket too, and a random mark.
The ticket is withdrawn if the mark is found in the outer pickle, which is searched through the standard library's compression and base 64. Otherwise it ends with its first load, from the container or not.
The same goes for a pickling that fails or is thrown away, as the first is if the object needs cloudpickle: its pickler's memo is searched, and each try has tickets of its own.

**Cost.** Each such handle takes two tickets, and each load of it sends a cancel that nobody waits for. One is an open ticket, so it needs a backup, even for an addressed `dumps`. A value that has such a handle is searched, and its compressed parts unpacked, until all are found.
An inner pickle that is loaded after the outer one works any number of times, but only while the value is held, as it is by the container. Its form has changed.

**Test.** `test_a_handle_in_an_inner_pickle_is_held_for_every_load` and `test_a_pickle_that_is_no_part_of_a_put_keeps_its_own_ticket` in `tests/handoffs/test_nests.py`.

`test_an_inner_pickle_that_is_kept_aside_holds_its_value_though_the_put` has a put that fails, and one that pickles twice.

**Given up: an early free.** A pickle that is found in the state is the container's, even if a copy went elsewhere. Take one `__getstate__` that returns its pickle, and another that first writes it to a pipe. The handle is asked the same in both, and the outer pickle is the same.
Once the container has gone unread, the first value should be freed and the second must stay. To take the late side would keep the values of every such container that nobody fetches, and of every such put that fails, for good. The copy raises `HandleExpired`, and never gives wrong data.
The case `[has it too]` of that test is expected to fail.

**Given up: a late free.** An inner pickle that is not found, and is never loaded, holds its value until `moorings cancel`. Take one `__getstate__` that returns its pickle encrypted, and another that writes it to a pipe and returns as many random bytes.
Once the container has gone, the first value should be freed and the second must stay. The handle is asked the same in both, and the outer pickle looks the same. Nor can a pickle that was thrown away, as by a test of what can be pickled, be told from one that was sent.
So all three take the late side. `test_an_inner_pickle_that_is_never_loaded_ends_with_its_container[its own]` is expected to fail.
So is `test_an_inner_pickle_that_cannot_be_seen_ends_with_a_try_that_is_thrown_away`, as such a try is never loaded. A try that fails before it has met the pickle in the state can't see it either.
Nor can a worker that is killed while it pickles, which left nothing before the pickle had a ticket: `test_an_inner_pickle_ends_with_a_worker_that_is_killed_in_the_put`.

**A cached pickle.** An object that cached its pickle gave it to a second put, which never met the handle. So the second container did not hold the value, and its first fetch raised `HandleExpired`.
Now a mark has a cancelled ticket in it, which can be loaded while anything holds the value, and spends nothing. A process that has made an inner pickle, or read an outer one that has any, searches each later pickle for marks that are not its own.
The container, ticket, name or message holds those values too. A carried value is saved anew for its pickle, so that copy can be gone though the program still has the handle. Then the call raises `HandleExpired`, as below. A malformed mark is passed over. A message now holds its own inner handles in that way as well, beside their tickets, as another copy may be loaded first.

That costs such a process a search of the long strings and the arrays in all that it pickles, with their compressed pickles unpacked in memory. Each mark that is found costs a load by the process's newest worker, within the call's `timeout`.
A message's inner handle takes two tickets. The search is no better than the first: it can't see through an encoding of the object's own, or into bytes that are stored or sent without pickle.
And a pickle has one ticket, however many messages it is in. A receiver that keeps it unread after `recv` has a copy elsewhere, as above, unless that ticket is still in force.

`test_each_container_holds_an_inner_pickle_that_its_object_has_cached` and the three after it show it.

At first that search unpacked all compressed data, and any mark that had expired refused the put (bug 524). Now it unpacks in pieces what does not begin as a pickle of protocol 2 or later does, or as a further encoding, and it stops at 32 layers.
`test_a_put_does_not_unpack_compressed_data_that_is_no_pickle`, `test_an_old_pickle_of_a_dropped_handle_is_put_as_any_bytes_are` and `test_what_only_looks_like_an_inner_pickle_is_put` show that.

**Attacked.** A second reader found two faults that the fix had brought. A pickle made by a signal's handler or a finalizer during a put, or later in a copy of its context, was taken for an
inner one, and could never be loaded. Those get their own tickets again. And an object that unpickles its state on first use could not be read at all.
A tester found the cached pickle and the killed worker on real nodes, and agrees with both arguments for giving up. 60,000 random strings that begin like a pickle or like compressed data raised nothing in the search.
A put whose inner handle's owner was killed before the withdrawal left no ticket. That was before the mend of bug 228.

A tester reran the first case, and saw the nine cases of the cached pickle fail without the fix. No early free was found. But the search harms puts that worked: one of 4 MiB of unrelated compressed data took 3 s and 2 GiB, beyond its timeout, and an object that only keeps an old state beside a live handle now raises `HandleExpired` (bug 524). A send of a cached pickle also waits, beyond its timeout, for the node of the process's newest worker.

**Checks replaced.** `test_an_inner_pickle_can_be_loaded_late` replaces a test that demanded `BadHandle` there. It keeps the check of messages.

A tester of the search of tries that are thrown away reran the first case, and agrees that an unseen ticket must stay. The search swallowed a signal's exception, which is [bug 331](331-put-swallows-a-signal.md).

**A pickle that an object was read from.** A tester found that `publish` confirmed an object that gave back the state it had been read from, after its value had become carried and the stored copy had gone. Nobody could load it.
Only a handle that had been pickled counted as one that the program still has. Now one that a mark has given does too, so the call raises `HandleExpired` and the name stays as it was.
`test_an_expired_pickle_that_an_object_was_read_from_is_not_published` fails without that.

**Attacked again.** A tester of that mend reran the case of bug 524, and saw its three tests fail without it. The put beside 4 MiB of compressed data now takes 0.03 s and no more memory. But the error needs the very handle that was pickled: if an object keeps the state that it was read from, and its value is carried, `publish` confirms an object that nobody can load, as it did before the search was added (bug 582). A send of a cached pickle between two sound hosts now raises `Timeout` while the node of the process's newest worker is paused, so the call's `timeout` does limit that load.

**Attacked again.** A tester reran the script of bug 582 once, and it passes. The mend was otherwise only read.

## An expired pickle

**How it showed.** A `put` or `publish` still returned, and could not be read, if the program had dropped the handle, or had only a `copy.copy` of it.

**Cause.** An expired mark was refused only if a list of this process's handles had a live one for it. That guessed at whether the object needs its pickle.

**Fix.** The list has gone. An expired mark is refused wherever a load would give it to a class or a function, as a dropped handle is. Only what lies in plain lists, tuples, sets and dicts passes, since it comes back as the bytes that it is.
To tell which, the outer pickle is read with an inert class in place of all that it names. That is done only once a mark has expired, and if it fails, the call is refused.
A process that has loaded an inner pickle from a plain one now searches too. Its containers did not hold such a pickle's value.

**Cost.** An object that keeps an expired pickle, and would never load it, is refused again, which was part of bug 524. A checkpoint that is replaced by one that nobody can read is worse.

**Test.** `test_a_cached_pickle_whose_value_has_gone_is_not_put`, the case `[copied]` above, `test_a_pickle_that_has_expired_unread_replaces_no_checkpoint` and the test after it failed before.

**Given up: a needless error.** Take two classes with the same `__getstate__`, which gives a new pickle and an expired one. The `__setstate__` of one loads both, and that of the other only the first. One put must raise and the other return.
Only running that code tells them apart, and it may run much later, or delete a file. So both raise. `test_an_object_that_never_loads_its_expired_pickle_is_put` is expected to fail.

## A long pickle that does not begin as one

**How it showed.** A second container did not hold the value of a cached pickle that was compressed behind a header, or of protocol 0 or 1, with its handle over 64 KiB into it.

**Cause.** The search that ended the ticket read all of such data. The one that should hold the value again read only the first 64 KiB, since bug 524.

**Fix.** They are now one search, which reads such data to its end, 64 KiB at a time.

**Cost.** A process that has made or read an inner pickle unpacks all compressed data that it pickles. A GiB of zeros took 2.5 s from zlib, and 128 MiB took 0.7 s from bz2, on a busy machine.
That counts against the call's `timeout`, so the put in the case of bug 524 now raises `Timeout` after a second, and needs no more memory.

**Test.** The case `[Headed]` of `test_each_container_holds_a_cached_pickle_of_much_data`, and the two tests after it, failed before.

**Given up: an early free.** No search sees through an encoding of the object's own. Take two objects that encrypt their pickle, of which one caches it. Each is put, and its container is read and dropped. We have been shown the same of both.
The one value must now be freed, and the other must stay for a second put, which meets no handle and shows only random bytes. To take the late side would keep every such value for good.
`test_each_container_holds_a_cached_pickle_that_cannot_be_seen` is expected to fail. The fetch raises `HandleExpired`, and never gives wrong data.

**Attacked again.** A tester of these two mends reran the script of bug 582, which passes, and saw five cases of their tests fail without them. Of 17 objects with an expired pickle in them, the 13 that had it in a plain container or a bare array were put, and the 4 that gave it to a class or function were refused. That refuses what `API.md` promises to store, also in an `OrderedDict`, a `deque` or an array in a list, which run none of the program's code, so the argument for giving up does not cover those (bug 853). The search of 4 MiB of unrelated compressed data also held an event loop for 2.7 s, which no guide tells of; the argument about an object's own encoding was read, and is sound.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. Moorings no longer looks inside bytes, so a cached pickle is an ordinary open ticket. The first fetch of its container spends it, and the value is freed while the container lives. A passing test still records today's behaviour, and must go with a fix.

`test_an_object_that_has_cached_its_pickle_can_be_fetched_twice`, in `tests/tickets/test_unfinished_tickets.py`, is expected to fail.

**Given up.** The search through bytes was the attempt, and [it failed](../decisions/never-inside-bytes.md). Without it, such a put shows Moorings only bytes, so it can neither hold the handle nor refuse it.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
