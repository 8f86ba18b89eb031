# Bug 3005: a container with a lost value replaces the last whole checkpoint

**Found by.** A model that tested the log. It was known as [bug 1180](1180-a-published-container-with-a-lost-value.md), which had been closed as no bug.

**How it showed.** Both keepers of a field were restarted. Its publisher could still read it, and published it inside a container. The old checkpoint was freed, and no other host could read the new one.

**Cause.** `publish` required, and saved again, only the handles that were in no nest.

**Fix.** Every value in a nest is required. One that the publisher's host can read is saved again, and otherwise `publish` raises `ValueLost`. [Mended containers](../decisions/mended-containers.md) has the design and its cost.

**Test.** `test_a_lost_value_stops_a_publish_even_in_a_container` and `test_publishing_a_container_saves_the_lost_value_that_this_host_has`, in `tests/fetches/test_lost_values.py`. The first replaces a test that pinned the bug.
