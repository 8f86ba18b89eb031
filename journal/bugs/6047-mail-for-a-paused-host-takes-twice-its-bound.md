# Bug 6047: mail for a paused host takes twice its bound

**Found by.** A model that tested stores and room at their limits.

**How it shows.** A worker sends lists of 100 handles to a paused host until `send` waits. Its node grows to 570 MiB, and a small deputy takes nearly twice its allowance.

**Cause.** The limits counted frames. But a handle that is 12 bytes on the wire is kept again in its parcel, at 24, and once more in the record of its handoff.

**Fix.** A deputy's room counts each handle as it is kept. A link has a second limit, on all the memory of its mail: 32 MiB, and 224 MiB more that silent peers share. In the same scene the sender's node now has 239 MiB, and the third host's 109.

**A wrong guess.** The limits first came to 240 MiB. `senders_to_a_silent_peer_go_on_for_longer_but_not_for_ever` then failed, since 126 MiB of plain bytes are kept twice too. The limit was raised to the 256 MiB that the manual gives, and the test left as it was.

**Cost.** A sender of many handles waits sooner for a silent host.

**Test.** `mail_for_a_silent_peer_is_bounded_by_its_memory_and_not_only_by_its_frames` in `crates/protocol/tests/hosts/links.rs`.
