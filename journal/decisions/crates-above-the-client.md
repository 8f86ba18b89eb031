---
topic: Streams and teams
summary: "What left the core, and what had to stay."
---

# Arrays and saves are crates above the client

## The problem

`client` had 15,000 lines, of which 2,700 were arrays and 4,400 were saves. Any of those could reach into the session's locks and rings, so a newcomer could not tell what a change to a handle might break.

## The decision

They are now `moorings-arrays` and `moorings-saves`. What they need beyond a program's calls is in `client/src/layers/`, and in a few methods that became public. `Session` stays private.

Making `Session` public would have been a smaller change, but would have moved the files without parting them. Instead, four pieces that work on the session's insides stayed behind, each with a narrow interface:
fetching many slabs (`pieces.rs`), a put that its caller fills (`filling.rs`), reading a body with no worker (`unheld.rs`), and a team as the inbox knows it (`ranks.rs`).

`session/teams.rs` could not go. The inbox drops the letters of ended teams and plans as it sorts mail, even while the program makes no team's call. Moving that would need a hook on the path of every message that is set aside.

`Worker::save`, `load` and `fetch_parts` became functions of the new crates. No format changed: the digests in `test_formats.py` were the same after the move.
