# Changes to the check's judge, for in-sync keepers

No episode, seed, load or time limit of an existing run changed. Nodes now join one by one, so a seed also fixes which hosts begin by sharing values.

## Rules

| before | now | why it is as strict |
| --- | --- | --- |
| `ValueLost`: two hosts dead, or silent for 25 s, within 48 s | All `--copies` keepers dead, before a repair is due. A later fetch by that process must not work. | Cuts no longer count, and the window is about 5 s. |
| A fetch's wait: two hosts out at any time in the call, or dead at any time before | All keepers out to its end, with no repair due between. Once all are expelled it must be `Unavailable`, and once all are restarted, `ValueLost`. | Only narrower. |
| A ticket call could take 10 s for no reason, and wait out any silent keeper, or a cut from a backup. | It needs a cause after 5 s. A keeper excuses it until its repair is due, a partial cut only from the owner, and an addressee only `dumps`. | Only narrower, but see the next three rows. |
| A keeper was replaced only after an expulsion or a drain, by one of its known backups. One never listed was one of those too. | It may be replaced after any fault, by any host. So may one of a group that was never listed. | **Wider**, as the rules are. But it takes a fault of each listed keeper, and that excuses about 5 s and not 33. |
| The registry's outage never excused a ticket's wait before 25 s. | It puts off a repair, as do most hosts being silent, and a further silence meanwhile. | It only extends a silent keeper's excuse, and never beyond that silence's end, which was the old limit. |
| Delay explained nothing. | It adds a round trip for every four values to the time to copy. | The same. [It was added after a red run](harsher-mix.md#what-went-red). |
| Any cut of 25 s excused `Expelled`. | Only a cut from the registry does. | Only narrower. |
| A load's `ValueLost` left an open ticket unspent. | It ends the ticket, so the next load may raise `HandleExpired`. | The ticket must then leave the listings, and the rest of its nest be freed. |
| A value was due to be freed 15 s after its hosts' expulsion. | With no keeper left, a listing may show it for 15 s after one returns. | **Wider**: that store now keeps its bytes. Memory has no such allowance, and one keeper that is well cancels it. |
| A loader counted as a holder if it was paused, or its node died, during the load. | Or if its host was cut off from all during a load that then timed out. | **Wider, and [added after a red run](harsher-mix.md#what-went-red).** Promise 5 lets a value wait for a silent host that may hold it. A load that began after the cut excuses nothing. |
| A put could fail if every other host was silent. | Or if too few answer for `--copies`. | The same with two copies. |
| Nothing | A held value must be in every listing while one keeper answers. | New. |

## Tests of the judge

| test | change |
| --- | --- |
| an open ticket outlasts the absence of both hosts | `Unavailable` is explained where `ValueLost` was, and `ValueLost` no longer is. |
| a ticket may wait only for a host that it needs; a silence must cover the wait | The registry is out too, since a repair otherwise ends the excuse. The addressee excuses `dumps` and no longer `loads`. The case of a group that was never listed moved to the test of when a repair is due, where no host excuses it. |
| after a failover only a cut between the new keepers explains a wait | That cut no longer explains 10 s. The same spans are tried on a cut between the caller and the new owner. |
| a wait with no timeout ends with its cause | The same times, with a cut between the caller and the owner. |
| a value is lost only once both its hosts can have been expelled | Replaced by twelve cases of deaths and cuts, and nine of `--copies`. |
| new keepers count against a loss once their listing has ended | Deaths in place of cuts. |
