# Bug 6004: `dumps` does not wait for mail during an election

**Found by.** A model that checked the core with a record of its own.

**How it shows.** Three racks of six hosts lose the rack with the log's leader. A worker sends to a host in it and calls `dumps`, which returns in under 2 s. Its node is then killed, and the receiver gets `PeerGone` in place of the message. That was two trials of five.

**Cause.** A wait for safety ended as soon as no deputy was at hand, and the node turned that into success. With beats 2 s old no deputy can be named, so an election counted as "no host can take it".

**Fix.** [Only a view with no third host ends such a wait early](../decisions/waits-for-safety.md). That also ended [6162](6162-close-returns-before-mail-that-a-cut-loses.md), and half of [6001](6001-one-late-answer-switches-safe-mail-off.md).

**Cost.** With a silent receiver, `publish` and `dumps` now wait out an election.

**Tests.** `a_wait_for_safety_outlasts_an_election` in `crates/protocol/tests/hosts/deputies.rs`. The simulator's judge had accepted the early end whenever any host might seem silent. It now accepts it only in a view of two, and `give_up_on_mail` in `testing/sim/tests/flaws.rs` shows that it objects to the old rule.
