# Bug 6145: after 65,536 named senders, `recv` can't get a message that it has

**Found by.** A model that tested stress and scale.

**How it shows.** Each task of a farm connects under a new name, sends its result and exits. Soon after 65,536 of them, `recv(sender="task-N")` waits for good, though the message is in the inbox.

**Cause.** A full table of names forgot whichever came first in the hash table's order. That emptied its front, so a new name which hashed there was the next to go.

**Fix.** The name that was heard longest ago goes first, and never one whose holder has a message set aside.

That alone leaves a second way. A sender said its name only in its first message after a flush, so the name of one that lives long would be the oldest just when its last message came. It now says it again whenever its lease has been renewed, which needs no clock on the path of a send.

**Cost.** Each name is kept twice. A named worker's first message to each receiver after a renewal is longer by its name.

**Tests.** The two in `crates/client/src/session/peers.rs`. The finder's scene of 72,000 tasks is too long for the suite.
