# Bug 5552: a publish with no room anywhere never ends

**How it showed.** A group had four values of 2 MiB and one of 100 MiB, and lost its backup. The three other hosts had 16 MiB each, and the link was slow.
A `publish` of those values was still waiting after 150 s, where it should give up after 20 s with no progress. It was never released.

**Cause.** The small hosts took turns as the newcomer, and each copied the short values again. A host that has been too full for a group is meant to report no more progress with it.
But a host can find itself too full in two ways, and only one was noted. The other is for a value that is larger than the whole store. It is told at once, so the turn was over before the first had its half second.
The simulator's driver has only the first way, so forty layouts of this kind all ended there.

**Fixed.** Both ways go through `Repairs::refuse`. The call raises `Unavailable` after 22 s.

**Test.** `test_a_publish_ends_though_small_hosts_copy_a_little_in_turn`, in `tests/fetches/test_slow_links.py`.
