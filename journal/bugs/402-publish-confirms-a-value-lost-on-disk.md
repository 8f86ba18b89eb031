# Bug 402: a `publish` confirmed a value that was lost on its keepers' disks

**How it showed.** Both spilled copies of a value were damaged, and a fetch had raised `ValueLost`. A third host still had the bytes, and published its handle to save them. The call returned
and freed the name's last good object. On every other host the new one raised `ValueLost`.

**Found by.** A tester of the core.

**Cause.** The fix of [bug 18](018-publish-loses-last-copy.md) took a value for lost only if the view said so of its group. The view knows of deaths, and only the keepers know of disks.

**Fix.** An owner that is asked to save a published ticket names the values of it that are lost. Like every such answer, that waits until its followers know. The rest is as after deaths:
the publisher's host saves its own copy again, or raises `ValueLost` and leaves the name alone. A lost value in the nest of a handle still fails only its own fetch.
Damage that no read has found yet can't be known to a `publish`.

**Cost.** The answer has one more list. A node remembers each such value, in 16 bytes.

**Test.** `test_publishing_a_value_with_no_good_copy_saves_it_again_or_leaves_the_name`, in `tests/keeping/test_spilling.py`, fails without the fix.

**Attacked.** A tester reran the case, and made 36 publishes of values that were lost on two or three disks: bare, in a large object and as containers, from hosts with and without the bytes, before and after their keepers were drained. Each saved the value again, or raised `ValueLost` and left the name alone, and a restore changed none of that. But a host that has the last bytes throws them away if it becomes that group's newcomer, as it did before the fix (bug 543).
