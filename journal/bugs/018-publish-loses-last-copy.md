# Bug 18: a failed `publish` made the last copy of a lost value unreadable

**How it showed.** Both keepers of a value had died, and one host still had a fetched copy. `publish` there raised `ValueLost`, and so did every fetch after it.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A name needs keepers, so the call failed. `ValueLost` is final on the host that raises it.

**Fix.** `publish` saves such bytes again, as it does a carried value's, and tries once more. Only a value that this host can't read is called lost.
As in a container, a lost value in the nest of a handle does not fail the call, and is not saved again.

**Cost.** `Call::Resave` takes listed handles too: it gives a duplicate of one that has keepers.

**Test.** `test_publishing_a_lost_value_saves_the_copy_that_this_host_has` fails on the old code. `test_a_handle_stays_lost…` now also has `publish` say it first.

**Attacked.** On real processes a second reader published a lost value twice in one object, again and again, inside a container, and beside a lost value that the host had never fetched; and a lost
container whose contents were sound. The last copy stayed readable each time. A lost value inside a container stays lost for other hosts, as the promise says. Nothing broke.
