# Bug 54: `status`, `ls` and the metrics did not count a lost or unavailable checkpoint

**How it showed.** With both keepers of a published checkpoint paused, `status` had 0 unavailable, so `expel --dead` looked harmless. Afterwards it had 0 lost, while `lookup` raised `ValueLost`.

**Cause.** The counts came from what the hosts that answered hold. A name's hold is recorded only by the keepers of its values.

**Fix.** When some group is out of reach, `status` and `ls` also read the names in the registry. A record has the id of the body and the groups of the other values, so each such group counts as at least one value. `ls` lists the names, and both say so if the registry did not answer.

**Cost.** New fields: `unavailable_names`, `lost_names` and `names_unread`. Once a group is lost or out of reach, each look lists the published names, and takes 2 s longer if etcd is down too.
The number of values is a lower bound. `why` still does not name the name, and an open ticket is still not counted, as the guide says: nobody but its keepers knows of it.

**Test.** `test_what_only_a_published_name_holds_is_counted_when_unavailable_or_lost`.

**Still open.** A value that only an open ticket holds is counted neither as unavailable nor as lost once its keepers are gone. `test_what_only_an_open_ticket_holds_is_counted_when_unavailable` shows it, and is expected to fail. Counting it needs a record of each open ticket outside its keepers.

**Attacked.** A second reader read the fix, ran its test under load, and wrote that test.
