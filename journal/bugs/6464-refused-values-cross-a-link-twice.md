# Bug 6464: values that a full backup refuses cross the link twice

**Found by.** A model that tested [standing connections](../decisions/standing-connections.md) soon after they landed. No release had it, and it cost only speed.

**How it shows.** Eight workers put 2 MB values over a link of 200 Mbit/s, to two backups with stores of 8 MiB. The link carried 1.26 to 1.39 bytes for each that was put, where it had carried 1.11 to 1.17, and there were 10 to 13% fewer puts.

**Cause.** A source whose value had been thrown away rested for a fixed second, and then sent up to eight more. On a slow link those take longer than the rest. The guessing that this replaced had a budget in bytes, and its test had been removed with it.

**Fix.** For each value that it throws away, a peer must ask for 64 times as many bytes before it is sent any more. The link then carried 1.14 and 1.11 bytes for each.

**Test.** `values_that_are_thrown_away_waste_few_bytes`, in `crates/transport/tests/sockets/standing.rs`, has the bound of the test that was removed.
