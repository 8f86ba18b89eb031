# Random walks through the model

Nearly every campaign of the simulator had found one more fault among nests, open tickets and two losses, at about one seed in 100,000. Two more were
known from reading, and no seed hit them. So the simulator was a poor way to look there.

| way to look | what it can do | the bug with two joiners |
| --- | --- | --- |
| The simulator | Anything, with real timing. But its network is plausible: a link seldom lags behind an expulsion while its neighbours run. | Not in 100,000 aimed seeds |
| A full search | Every order, of five or six events | Had not ended after 100 s on 16 threads |
| **Random walks through the same model** | Any order, of dozens of events | Found in 2.4 s, and shortened to 14 steps |

A walk has no clock. Each link, each node's views and each pair's pulls get a speed, from a range of a million to one, which is drawn again about every 30 steps.
So one link stands still through a whole failover as a matter of course. A failing walk is shortened by leaving out one step at a time.

Within ten minutes the walks had found [five more bugs](bugs.md#what-the-first-random-walks-found), and [two faults of the oracle](test-changes.md#two-things-that-the-models-oracle-demanded-and-nothing-promises).

**A wrong guess.** We had planned to replace witnesses and gaps with a third keeper, thinking that the design was what kept failing. Four of those five bugs had one
other cause: a late load's own add can bring a freed value back.

They do not replace the searches. 3,000 of the first walks did not notice that rule 5 was left out, which the smallest search does.
