# Bugs 2300 and 2301: a link behind a wrong MTU, and a fetch in a bundle

Both were found by reading.

## 2300

**How it showed.** A path began to drop large packets while short puts went on the link. No message passed again, unless a third host could forward. Each new connection began with the same frame.

**Fix.** A link that has stalled for 2 s is dialled with segments of 1,200 bytes, which holds both ways. That covers long messages and batches too, which taking the puts off the link would not.
Doing so from the start would cost a short put a second round trip after every rest. Pulls still don't pass such a wall, and `status` names it.

**Cost.** A pause of over 2 s looks the same, and that pair's links then stay narrow.

**Test.** `test_messages_pass_a_wrong_mtu_that_begins_while_puts_go_on_the_link`, which timed out before.

## 2301

**How it showed.** A fetch of a value that was being repaired shared that pull. In a bundle it asked no other source, and so waited up to 1.5 s for a silent one.

**Fix.** Such a pull leaves its bundle, with its room, and the bundle skips its reply. Ending the whole bundle was simpler, but then one fetch would make a long repair go value by value.
One whose bytes are already arriving is given 250 ms.

**Test.** `a_pull_that_is_hurried_leaves_a_silent_bundle_and_the_rest_keep_their_own_bytes`, on the transport alone. It was not shown with whole nodes, and the 250 ms have no test.

## A later lead

A tester once saw a wrong MTU hold a message for 15 s. We could not repeat that. In 12 runs, with and without a put ahead of it, a message waited 2.3 s at most between two hosts, and 1.5 s with a third.
