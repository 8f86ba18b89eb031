# Bug 5631: the review of progress kept a waiting node awake

**Fixed.** It was never released.

`repairs_without_room_let_the_node_sleep_and_go_on_once_there_is_some` counted about 185 wake-ups in 4 s, where it allows 100. A trace showed a turn every 31 ms.
Borrowing a host's node for a change marks the host as busy for a whole window, and each round of chores did that to review progress, even with nothing to tell.
The review now only reads the node unless it has a word to send. We first suspected the shuffles, which were not involved.
