# Bug 14: a cluster that was sized by the guide could not repair

**How it showed.** Sixteen hosts had an eighth to spare, where the guide asked for a fifteenth. A dead host's values never got a second copy, and the next death lost them.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A group is repaired whole, onto one host, and was a sixth to a half of what a host keeps. The guide added up the spare room of all hosts.

**Fix.** A group's size is bounded. From eight hosts on, an owner fills one to 1/(2N) of its store, or 1/64 beyond 32 hosts, or with one value. When it is half full the owner opens a *twin*,
with the same keepers, so the same deaths lose something as before. Each twin finds a newcomer of its own. Twins stay open and are filled again, so a steady load needs no views.

No repair could make the guide's old rule true: 60 hosts that keep 38 GB would each spare 0.65 GB, and one value may be 2 GB. It now asks for the largest
group and 1/(N − 2) besides. That is enough, since a group finds no place only if each of N − 2 hosts has taken more than that share already.

The bound is soft. No put waits for a twin, a group that was filled before the eighth host joined stays as it is, and a node has at most 64 twins, or fewer beyond 64 hosts. The rule covers those cases,
as it goes by the largest group. `moorings status` and `stats()["irreplaceable"]` name the hosts whose loss could not be repaired, before any has failed.

**Cost.** The guide asks for more memory: 5 GB and not 2.5 in its example. Eight or more hosts that fill their stores have up to 64 more groups each, and a view for each as they first fill. That was run on 16 hosts, and not on 60.
The twin of an aimed group is an ordinary one, so other puts use that backup too. Each node's answer to `status` has the size of each of its groups.

**Test.** `test_a_hosts_copies_are_repaired_onto_many_hosts_that_have_little_room_each` fails without twins. `test_the_room_that_the_guide_asks_for_is_enough_for_a_repair` has six hosts,
with the largest groups that an even load can make, and `test_status_says_when_the_room_adds_up_but_no_host_has_enough_for_a_group` has too little room.

**Attacked.** The first fix changed only the guide and `status`, and the script that first showed the bug passed just because the old rule's words had gone. A second reader added the twins, and ran
that script's sixteen hosts without that shortcut, twice: every value was repaired, and the next death lost none. Repairs that had room could also chase each other, which is [bug 170](170-repairs-move-in-a-herd.md).
The twins at first lifted the limit on a stuck put's groups, and seed 818 of `--aimed --tight --actions 1500` opened hundreds. The limit is back, with room for the twins.
A group that was short of a keeper got twins too. Each was repaired at once, and so was no twin, and seed 3000927 of the same options wrote ten views a second for half a minute. Only a whole group gets a twin now, so a short one has none until it is repaired.
A third reader ran twins once on 60 hosts of 16 MB, with 3,000 values that filled 61% of the stores. The puts took 4 s, two deaths in turn were each repaired in 3 s, and every value that was read was right.
