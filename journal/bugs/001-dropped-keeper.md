# Bug 1: one pause and one death lost a value whose backup was alive

**How it showed.** Of two hosts, one was paused until it was expelled. A worker on the other made any ticket call, and that host then died. The first
came back with every byte, and wiped them. Larger clusters did the same when no member had room for a repair.

**Found by.** One of the reviews of f7ed91f.

**Cause.** An answer about a ticket waits for every keeper. So that it would not wait for ever, an owner dropped an expelled keeper that nobody could replace.

**Fix.** A keeper that may be alive loses its place only to a replacement that has everything. `Step::Drop` is left only for builds with a flaw. A lone host refuses
to make an open ticket, with `NotSaved`, as the API's page always said. Like a put, it first looks for 2 s for a host that has only just joined.

**Cost.** With an absent keeper and no room for a repair, as in a cluster of two, making, loading or cancelling a ticket and looking up a name wait, and time out.
That lasts until the keeper is back or known to be dead, or some member has room. Fetches and messages go on, and `moorings status` says what to do. A lone host makes no open ticket or plain pickle.

**Test.** `test_a_ticket_call_on_the_last_host_costs_the_expelled_one_nothing` and `test_a_lone_host_refuses_an_open_ticket_until_the_next_host_joins` fail on the old code.
The flaw `DropExpelled` brings the old rule back, and the simulator must catch it.
One script that first showed it makes a ticket on a lone host, and expects only `Timeout` or `Unavailable` from that call. It gets `NotSaved`, as a put there does and the API's page
says. With that error allowed too, none of its three cases loses a value.

**Checks replaced.** Each of these demanded or excused the dropped keeper.

| before | now |
| --- | --- |
| `test_a_ticket_that_ended_on_the_last_host_stays_ended` demanded `ValueLost` of both values. | The call must time out, and both values must be back with the other host. A ticket whose end was confirmed must still stay ended, in the test after it. |
| `test_a_lone_hosts_open_ticket_is_copied_to_the_next_host_that_joins` made the ticket alone. | That must raise `NotSaved`. It must work at once after a join, and the ticket must still outlive its maker's host. |
| `test_hosts_are_lost_one_after_another…`, `test_nests_outlive_both_founders…` and `test_a_cancelled_ticket_has_expired_although…` loaded a ticket while a killed keeper was only expelled, and nobody could replace it. | They first say that it is dead, and demand all that they did. The first also demands that a load times out until then, and spends nothing. |
| `a_keeper_is_given_up_only_if…` and `the_expelled_backup_is_given_up_only_when…` | The keeper must stay, and the call must end once a newcomer has room. |
| `a_lone_host_makes_an_open_ticket_only_once…` and `a_ticket_that_ends_on_a_lone_host_stays_ended…` | `a_lone_host_makes_no_open_ticket`, `a_ticket_ends_on_a_lone_host_only_once_its_backup_knows` and `a_load_on_a_lone_host_costs_the_absent_keeper_nothing`. |
| The simulator's `check_is_no_shorter` and the model's `oracle/keepers.rs` let an expelled keeper go if any host had ever been full. | Only a death shortens a group. In return a ticket call may wait for an absent keeper, but only if no member can replace it. In the model it then holds its carried handles in transit too, and so does a load that is being taken back. |
| `--steady` let an absent keeper be dropped late. | It does not. |
| `BackupFull` was excused in the simulator if any host had ever been full, and in the model always. | The simulator needs a refusal of one of that put's own attempts, and the model a refusal in that run. |

**Attacked.** A second reader agrees that the one script is wrong: the entry that it belongs to demands `NotSaved` of a lone host. With that error allowed, the old code loses the value in all three of its cases, and the new in none.
Each replaced check was read beside the old one, and is as strict. The two new allowances are the fix's own cost. A call may wait only if its ticket's group has an expelled keeper, and no staying member
could replace it: in the simulator, none with room. A load that is being taken back may hold only its own ticket's values, and only then or while their group is down.
The audit now lets two deaths explain `ValueLost` from a name only once they have been made known. It still can't tell whether those two hosts kept the name.
Under recorded load, with two hosts, with three full ones and with deaths in turn, two runs of each lost no saved value.
