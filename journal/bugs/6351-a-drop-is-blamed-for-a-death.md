# Bug 6351: the simulator's judge blames a drop for a death that nobody could know of

**Found by.** Seed 486 of `--aimed --damage --actions 1500`, which `a_damaged_copy_is_mended_and_only_a_value_with_no_good_copy_is_lost` runs only on 13 cores or more. It passed at ac44cf98, whose seeds took other paths. The check was the same in this respect.

**How it showed.** "v18.453125042589 went from 2 good copies to 1", in a cluster with two copies.

| seconds | what happens |
| --- | --- |
| 11.052 | The group has three keepers: its owner n5, n1, which is cut off, and n2, which has just been added. |
| 11.059 | n2 confirms that it has everything. That is true. |
| 11.066 | The owner finds its own copy bad, so it drops nobody. It has mended that by 11.274. |
| 11.484 | n2 crashes with a good copy. |
| 11.533 | At its next review, the owner asks to drop n1. The step lands 2 ms later. |
| 11.765 | The owner first sees a connection to n2 break. |

**Cause.** The judge was wrong. It counted n1 and n5 before the step, and only n5 after it. But the owner had heard just what it would have heard if n2 had lived and been 49 ms slow, and then it must drop n1. Asking n2 once more would not help, since a host can die behind the last answer too, or while the request is on its way. The judge already allowed for this when a newcomer dies before its promotion, but not when a keeper dies before a drop.

In this seed the owner's copy goes bad again at 11.598, after n1 has discarded its own. That leaves no keeper with a good copy. It takes both keepers of two, and would be the same if n2 had died just after the step.

**Fix.** No product code has changed. In a step that only drops keepers, the judge counts a dead keeper that stays as if it had died just after the step, so on both sides of the comparison. It does that only if all of these hold:

- The keeper's copy was good when it died.
- The owner's last request for the drop left before the death, or less than 250 ms after it. A node looks at its links that often.
- The owner had seen no connection to that keeper break between the death and that request.

A replay now also prints each request for changes and each broken connection, which is how the table was made.

**Not done.** A mended copy did not hurry the owner's review, so the third keeper stayed 259 ms longer than it had to. An earlier drop would have made this seed pass, but would have made no value safer.

**Test.** The seed is in `testing/sim/tests/failed_seeds.txt`. `a_death_excuses_only_a_good_copy_and_only_until_its_owner_has_a_sign_of_it`, in `testing/sim/src/cluster/word_of_damage.rs`, has a case on each side of each condition.
