# Bug 1180: `publish` accepts a container in which a value is lost

**How it showed.** Both keepers of a value had died. A container that held it was published, and took the place of the name's last object, which was whole.

**Found by.** A tester of the core, by reading. A developer showed it on real nodes.

**No bug.** It is what [P47](../runs/promise-list.md) promises: a lost value in a container "fails only its own fetch". The fixes of bugs [18](018-publish-loses-last-copy.md) and [402](402-publish-confirms-a-value-lost-on-disk.md) kept that on purpose.
To refuse would break that promise, and a container with one lost value anywhere in its nest could never be published again, though all the rest was sound.
Nothing wrong is read: that value raises `ValueLost`, and the others are whole. The old object ends because its name was given to another.

A handle that is in the published object itself, at any depth of lists, dicts and attributes, is checked. That is how [the guide](../../docs/guide/checkpoints.md) publishes a checkpoint, and it now says why that matters.

**Test.** `test_a_lost_value_stops_a_publish_unless_it_is_in_a_container`, in `tests/fetches/test_lost_values.py`, shows both.

**Attacked.** A tester published a lost value in seven forms outside a container, among them an attribute, an object array, an inner pickle and a large object, with and without a copy on the publisher's host. All 14 saved it again, or raised `ValueLost` and left the old object. In a container it was accepted, and was not saved again even though the publisher's host could still read it, as bug 18 had left it. A value with one copy left, two containers deep, held up its `publish` until the repair, and then outlived its owner; by reading, the verdict breaks no listed promise.

**Reopened, and fixed,** as [bug 3005](3005-a-container-with-a-lost-value.md).
