# Bug 6201: safe messages are dropped while their deputy is forwarding them

**Found by.** A model that tested the core.

**How it shows.** 99 MB of messages for a host that is cut off are safe with a deputy, and their sender's host dies. The cut heals, and they arrive over a link of 20 Mbit/s for 30 s. Then `recv` raises `PeerGone`, and the last quarter is lost.

**Cause.** A receiver gave a deputy `expel_after` in all, counted from the sender's expulsion. The limit was meant for a deputy that it can't hear.

**Fix.** It counts from the deputy's last message. Any message counts and not only a forward, since those may be behind the deputy's own mail, or another dead host's. A deputy that talks always ends the wait: it forwards when it installs the expulsion, or has the view stop naming it, or is expelled for not following the log.

**Cost.** One look at an empty table for each message that a node handles.

**Test.** `a_receiver_waits_for_a_deputy_for_as_long_as_its_forwards_are_arriving` in `crates/protocol/tests/hosts/deputies.rs`.
