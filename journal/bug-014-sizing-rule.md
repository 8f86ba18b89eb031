# Bug 14: a cluster that was sized by the guide could not repair

**How it showed.** Sixteen hosts had an eighth to spare, where the guide asked for a fifteenth. A dead host's values never got a second copy, and the next death lost them.

**Cause.** A group is repaired whole, onto one host, and is a sixth to a half of what a host keeps. The guide added up the spare room of all hosts.

**Fix.** In part. No repair could make the old rule true: 60 hosts that keep 38 GB would each spare 0.65 GB, and one value may be 2 GB. The guide now asks for the largest
group and 1/(N − 2) besides. That is enough, since a group finds no place only if each of N − 2 hosts has taken more than that share already.
`moorings status` and `stats()["irreplaceable"]` name the hosts whose loss could not be repaired, before any has failed.

Groups are as large as before, so a cluster with less room still can't repair. Bounding them was thought through, and not built. Closing a group at some size takes a view and restarts its
puts, which for large values would happen at nearly every put. Opening one with every other host makes any two deaths at once lose something.

**Cost.** The guide asks for more memory. Each node's answer to `status` has the size of each of its groups.

**Test.** `test_the_room_that_the_guide_asks_for_is_enough_for_a_repair`, with the largest groups that an even load can make, and
`test_status_says_when_the_room_adds_up_but_no_host_has_enough_for_a_group`.
