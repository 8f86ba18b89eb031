# Bug 170: repairs that each had room kept choosing the same host

**How it showed.** A death left three groups of 100 MB short, beside three empty hosts of 120 MB. In two runs of three the repair took over 10 s. In the third, 200 values
had one copy after 25 s, and two of those hosts were empty.

**Found by.** A second reader of the fixes for repairs.

**Cause.** Owners choose at the same moment, by the same rule, and so chose one newcomer. Each group got part of its room, none fitted, and all were told so together. They all
moved to the next host, and from then on tried those that had been full, one in 10 s.

**Fix.** Of the groups that lack room on a host, and might fit if the others left, the one that lacks least is reported 2 s later than the rest. It gets their room when they go.

**Cost.** If it does not fit after all, it moves on 2 s later.

**Test.** `of_groups_that_share_out_too_little_room_one_waits_for_the_others_to_leave` fails without the fix. The case above was run six times more, and each repair had ended by the time that `expel --dead` returned.

**Attacked.** A tester had a host die that backed up three owners of 100 MB each, beside three empty hosts of 120 MB. All 300 values had their copies again after 1.9 s and 3.0 s, and after 6.0 s when one of those hosts was paused for 3 s meanwhile. The test was not run without the fix.
