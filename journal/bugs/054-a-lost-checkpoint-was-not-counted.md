# Bug 54: `status`, `ls` and the metrics did not count a lost or unavailable checkpoint

**How it showed.** With both keepers of a published checkpoint paused, `status` had 0 unavailable, so `expel --dead` looked harmless. Afterwards it had 0 lost, while `lookup` raised `ValueLost`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The counts came from what the hosts that answered hold. A name's hold is recorded only by the keepers of its values.

**Fix.** When some group is out of reach, `status` and `ls` also read the names in the registry. A record has the id of the body and the groups of the other values, so each such group counts as at least one value. `ls` lists the names, and both say so if the registry did not answer.

**Cost.** New fields: `unavailable_names`, `lost_names` and `names_unread`. Once a group is lost or out of reach, each look lists the published names, and takes 2 s longer if etcd is down too.
The number of values is a lower bound. `why` still does not name the name, and an open ticket is still not counted, as the guide says: nobody but its keepers knows of it.

**Test.** `test_what_only_a_published_name_holds_is_counted_when_unavailable_or_lost`.

**Given up.** A value that only an open ticket holds is counted neither as unavailable nor as lost once its keepers are gone. `test_what_only_an_open_ticket_holds_is_counted_when_unavailable` shows it, and is expected to fail.
No count can be right. Cut both keepers off from all else, the registry included. In their first seconds a worker on one of them loads the ticket and drops the value, or it does not. Then both die.
The other hosts have seen the same in each case, and the right counts are 0 and 1. That holds too if the maker's node remembers its tickets, or the owner reports its counts: they would then call a value lost that had been finished with.
The histories differ only if each `dumps`, load and cancel waits for the registry, whose short outages [are promised](../../docs/reference/promises.md) to fail no such call.

So `status` no longer lets 0 pass for "none". It has the new field `unavailable_groups`, and while that is not 0 it says that more may be unavailable, and why. `test_status_says_when_open_tickets_may_hold_more_than_it_counts` tests that.
Once such a group is lost, only `expel --dead` has said so, and the load raises `ValueLost`.

**Attacked.** A second reader read the fix, ran its test under load, and wrote that test.
A tester checked the argument for giving up, and agrees: two keepers that are cut off may end a ticket by themselves, so nobody else can have the count. No fix is left but a guess.
The warning ends once the group is lost, which a restart of its keepers also causes. That was only read. The same tester found [bug 281](281-status-hides-a-value-without-bytes.md), where the count could be known.

**Since.** `status` says "at least" while any group is unavailable, and its JSON has `unavailable_is_at_least`. That is a narrower contract, and `test_status_says_at_least_while_the_keepers_of_an_open_ticket_are_silent` replaces the test that was expected to fail.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. Once the keepers are known to be dead, `status` says that nothing is lost.

`test_a_lost_value_that_only_an_open_ticket_holds_is_counted`, in `tests/membership/test_silent_hosts.py`, is expected to fail.

## How it ended

While a lost group is unaccounted for, `status` says "unknown (at least N)", `lost` is `null` in its JSON, and `lost_at_least` has N. Nothing can ever account for one, so the table remembers the loss until `moorings recover --accept`. We chose that over a count that stays unknown for the cluster's life, which nobody could alert on. A lost group that was empty also makes it unknown, since nobody can tell. `test_a_lost_value_that_only_an_open_ticket_holds_makes_the_count_unknown` replaces the expected failure.
