# Bug 5274: a full newcomer keeps a repair from a host that has room

**Found by** seed 1103 of `--aimed --tight --actions 1500`, which `make test` runs on 32 cores.

**How it shows.** A value had one copy for over 20 s, beside a host that had room for it.

**Cause.** A newcomer that [makes way](../decisions/overdrafts-and-moves.md) does not say that it is full while it is giving groups away, and its owner tries nobody else until it does.
This one had dozens of tiny groups, and each that moved began its wait afresh. They could never have made enough room.

**Fix.** It says so within 3 s, as under the planner. It goes on moving groups for as long as it stays the newcomer. Of the tight layouts, the same ten stay short with the limit and without.

**Test.** That seed, in `aimed_puts_keep_every_promise_while_their_consumers_fail`.
