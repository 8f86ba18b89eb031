# The simulator's changed tests and rules, for the in-sync protocol

Every fault, plot and line of `failed_seeds.txt` still runs. New kinds of action and fault move each seed's draws.

| before | now | why it is as strict |
| --- | --- | --- |
| A discard was early only for a copy that was "relied on", and not for values that were lost twice, forfeit, unguarded or given up. | Every living keeper has every held value, after each discard, view, delivery, put and ticket call. | No excuses are left. |
| An open ticket had to survive while it had "lives". It was looked for on its owner. | Every living keeper has it, members or not, and none has one that ended. | All keepers, at all times. |
| A ticket made or ended by an expelled worker bound nobody. | It binds. | Stricter. |
| `ValueLost` needed two lost keepers, dead or not. | It needs a group whose keepers all died, or a caller that has been expelled. `Down` needs all to have been expelled. | Stricter. An expelled caller used to be excused any error. |
| A drain had to leave two copies, and end. | No view shortens a group without a death or an expulsion. Once healed, every group is whole. | It covers drains. After a full store, wholeness gets the 60 s for which an owner shuns that host: **looser in that one case**. |
| The view had to be tidy, unless a gap was in doubt. | At rest it has only open groups. | No excuse. |
| A late free was excused by any silent host that ever touched the value, its container or its ticket. | By one that keeps it, or held it since the cluster was last well for 6 s. Or by any, while the value awaits the clean-up after an expulsion or a new owner. | Narrower, except that a new owner needs no expulsion now. The promise allows that. A new copy has its own 15 s, as a revived one had. |
| Flaws `NoOffer`, `NoTicketsBack`, `DrainEarly`, `ContentsNotHeld`, `NoWitness`, `NoTicketWitness`, `EndNotRecorded`, `BelieveSuperseded`, `SettleEarly`. | Gone with their mechanisms. Fifteen are new. | Every `Flaw` but the daemon's two is caught. |
| `TicketWithoutBackup` broke `NotFreedEarly`. | It breaks `Saved`. | It is seen when the ticket is made, with no need for a failover. |
| `an_owner_does_not_blame_its_backup_for_its_own_pause`: a pause of 3 s, one attempt. | The same with `repair_after` at 10 s, and a pause of 1 s with the default. A new test has 3 s with the default, and exactly two attempts. | A backup now takes over after 2 s, by design. The old test failed with eleven attempts, which was a bug. |
| A nest 100 deep was passed on as one handle. | As all its handles. | That is how the client does it. The limit is the same. |
| In `load`, the hosts that had a value at its put had to keep it. | Its keepers in the latest view must. | A paused keeper is now replaced. The replacement is checked, which it was not. |
| In `load --faults`, a free could wait only for a silent host that had touched the value. | In a group that was taken over, for any. | **Looser**, by the promise's words on a change of owner. |

Three rules that were new in this work failed on seeds, and were changed because they were wrong:

| rule as first written | seeds | now |
| --- | --- | --- |
| A silent keeper is replaced in 5 s plus the time to copy. | 227 | Plus 24 one-way trips to the registry for each host. The target is for one machine, and that seed was 27 ms from the registry. At 0.1 ms this adds under 17 ms. |
| An addressee's ticket must not be `Expired` while another addressee's share lasts. | 3962, 2634, 5249 | Unless it has carried handles and the loader was expelled, since it was never sent the bytes. |
| No call waits while any of its groups is down. | 822 and others | While all are, or one was when it began. A group may answer and then go down, while the call waits for another. |
