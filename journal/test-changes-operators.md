# Changes to the tests on real processes, with the in-sync rules

Each keeps its faults, timing and workload.

| test | expected before | expects now | why, and whether it is as strict |
| --- | --- | --- | --- |
| `test_audit.py`: `losing_both_copies_is_an_error_and_never_a_hang` | Four calls end in `ValueLost` within 50 s of two kills. | They end in `Unavailable` within 50 s. After `expel --dead`, each gives `ValueLost` within 5 s. | Nobody knows of those deaths. Both errors are matched exactly. |
| `test_audit_tickets.py`: `a_container_that_only_an_open_ticket_holds_is_back_with_either_host` | `ValueLost` while both keepers are expelled. | `Unavailable`, from the load, within 5 s. | That `ValueLost` was the wrong answer. |
| `ls_shows_the_ticket_of_a_lost_container…` | `expel` of two killed hosts, and then `cancel` succeeds. | The same after `expel --dead`. | Otherwise the group is down, and `cancel` must fail, which `test_recovery.py` checks. |
| `a_ticket_that_ended_on_the_last_host_stays_ended` | The ended ticket gives `HandleExpired` or `ValueLost`. Another ticket of that group loads. | Both give `ValueLost` within 5 s, and the memory comes back. | **Less survives than before.** With no host to repair to, the last one drops its expelled fellow in order to end the ticket. Its death then loses the group, although the other returns with the bytes. |
| `a_ticket_that_ended_on_the_last_host_is_said_to_have_expired` | `HandleExpired`, in one case of that scenario. | That case is in the row above. Two new tests keep the old outcomes where they still hold: the other host returns before the death, or no ticket was ended. | They check `HandleExpired`, and every byte of the other ticket. |
| `test_limits.py`: `a_lone_host_refuses_an_open_ticket` | `NotSaved`. | It is made and loads. One that is unspent is copied to a joiner, and outlives its maker's host. | A lone keeper may make tickets. |
| `test_watching.py`: `the_page_shows_what_is_wrong` | "no backup yet" after `expel`. | A silent keeper at once, two absent keepers after `expel`, and "no backup yet" after `--dead`. | It checks more. |
| `test_commands.py`: `a_node_among_the_dead_members_of_an_old_cluster…` | The advice is `expel`. | It is `expel --dead`, and following it works. | The advice is for hosts that are gone for good. |
| `repairs.rs`: `part_of_a_value_can_be_fetched_while_its_owner_is_recovering_it` | `ValueLost` while both keepers are paused and expelled. | `Unavailable`. | As in the second row. |

`a_full_store_loses_a_host_and_repairs_once_there_is_room` failed in 4 runs of 17, and was not changed. [The system was](repair-figures.md#a-full-host-that-could-no-longer-fetch).
