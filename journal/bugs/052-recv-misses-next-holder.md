# Bug 52: a waiting `recv(sender=name)` missed the name's next holder

**How it showed.** A name was vacant, and its last known holder alive but hung. A third worker took the name and sent a message, and the `recv` waited for ever.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The `recv` fell back on the last holder, and nothing told it of a new claim, since its node remembered no holder to doubt.

**Fix.** While it waits for a last holder, it keeps a question about the name open, and starts again when that is answered or a message shows a newer holder.

**Cost.** Such a `recv` has its node read the name four times a second, as one that waits for a first holder always did.

**Test.** `test_a_recv_that_waits_on_a_vacant_name_follows_its_next_holder` in `tests/names/test_workers.py`.

**Attacked.** A second reader went through the orders in which swaps, numbers and lookups can come, and found no hole. That was by reading; the test and the script that first showed it were rerun under load.
