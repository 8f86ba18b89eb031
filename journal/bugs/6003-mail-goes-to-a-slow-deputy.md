# Bug 6003: mail is given to a deputy that is known to be slow

**Found by.** A model that checked the core with a record of its own, by reading.

**How it shows.** The link into one of five hosts has 9 Mbit/s. 4 MB of messages for a silent host go to that one, beside two idle hosts, and a third or more of them are lost 3.5 s later.

**Cause.** The first deputy was the next by id, and the sender kept to it for as long as each deposit was answered within half a second.

**Fix.** A host that is known to be slow is chosen last. Since slowness is known only after puts have shown it, [mail that is 1.75 s old and still unsafe also goes to a second deputy](../decisions/waits-for-safety.md#a-slow-deputy).

**Cost.** If the sender's own link is the slow one, two deputies share it.

**Left.** Deposits still go 256 KiB at a time, so 4 MiB take 16 round trips. That misses the 3 s if every third host is over about 100 ms away. `mail_is_safe_in_time_though_every_deputy_is_far_away` is expected to fail: at 200 ms a death after 3 s loses 40 messages of 120, and at 50 ms none.

**Test.** `mail_is_safe_in_time_though_the_first_deputy_is_slow` in `crates/protocol/tests/hosts/deputies.rs`, where nobody knows that the deputy is slow.
