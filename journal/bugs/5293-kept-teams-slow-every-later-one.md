# 5293: kept teams slow every later one

**Found by** a model that made a team at each of 20,000 steps.

**How it showed.** Rank 0 kept its teams, as C and Fortran always do, and rank 1 let go of them. A step took 166 µs in the first 5,000 and 744 µs in the last. On 8aeee3aa it took 127 and 165 µs.

**Cause.** A team's first call walked every live team of its family to find an unused one, and every call walked the news of them all.

**How it ended.** Fixed: `session/teams.rs` keeps the unused teams in a set of their own, and news by its team. On a busier machine the same steps took 206 and 189 µs. A new name at every step now keeps about 150 bytes a step on each rank, where it kept 220.

**Test.** None, since only a speed shows it.
