# Bug 3211: an endless `ttl` from C or Fortran becomes the node's default

**How it showed.** On nodes with `--ticket-ttl 2`, Fortran made a ticket with `ttl=huge(1d0)` and dropped its handle. Six seconds later the load failed with `moorings_handle_expired`, and the value was gone. So it was with C's `INFINITY`, for open and addressed tickets. A `ttl` of up to 1.8e19 held.

**Found by.** A model that tested the clients and connectors.

**Cause.** `dumps`, in `crates/c/src/messages.rs`, turns a `ttl` that overflows a `Duration` into `None`, which means the node's default. Python clamps it first.

**Fix.** One function of the Rust client, `Terms::ttl_of`, now checks and clamps a `ttl` for every language.

**Test.** `test_an_infinite_ttl_overrides_the_nodes_default` in `tests/languages/test_c.py`.
