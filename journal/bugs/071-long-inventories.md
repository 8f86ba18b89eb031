# Bug 71: after a short pause, a long inventory aborted each keeper in turn

**How it showed.** 220 names each held the same 20,000 values, and a backup was paused for 5 s. With long names, the owner aborted on a frame of over 1 GiB, the next owner did the same, and the values were lost. With short names, three healthy hosts took the group from each other for ever.

**Found by.** One of the reviews of f7ed91f.

**Cause.** An inventory was one message, with an entry for each value of each ticket, and each entry repeated its name. Making or applying it took over 2 s, which looks like silence.

**Fix.** The inventory has only the first 16,384 entries. The follower asks for each further page, and the owner makes it from its tickets as they then are, so pages and mirrors agree in the order of the link.
A page replaces one range of entries. So a keeper that takes over half way has each entry either as it was or as the owner had it, and both are safe. It says `Synced` after the last page. Each name is sent once a page.

The list of the group's values is still one message, at about 20 bytes each. That is a megabyte at most where 3 million values are spread over 60 hosts.

**Cost.** The wire format changes. Each page takes a round trip, and ticket calls on the group wait for the last.

**Test.** `no_frame_of_a_repair_grows_with_the_tickets`, in `protocol/tests/hosts/inventories.rs`, fails if a page has no limit. Over half of the simulator's seeds now have pages of two entries.

**Attacked.** A second reader ran the model's ordinary checks with one entry to a page. On real nodes with three copies and 300,000 entries, the owner was killed, and the next owner at six delays of up to 1.15 s after that.
The tickets that were loaded had their values, the count of open ones was exact, and all was freed in the end. The one message of values breaks no promise: a frame has room for 50 million.
