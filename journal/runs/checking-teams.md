---
topic: Languages and tools
summary: "What was tried, and a verdict on each changed test."
---

# Checking the rule for teams

A model that had not written [the rule](../decisions/naming-teams.md) read it, and tried it. It was short of time and shared its machine with CI, so each scene ran once.

## Found

- [5291](../bugs/5291-unreceived-isends-fill-the-store.md) and [5292](../bugs/5292-a-short-isend-to-a-new-peer-waits.md), which led to [another design for `isend`](../decisions/moving-isends.md).
- [5293](../bugs/5293-kept-teams-slow-every-later-one.md): kept teams slowed later ones.
- The guide said to make two teams to move two fields at once. With no names, the second is refused if the first's thread is 5 s late. It now says to name them.

## What held

- Reading the rule, the headings and the news showed no new way to mix two calls, and no new circle of waits.
- Two ranks made a team at each of 20,000 steps: with no name, with a new name, and with one rank keeping them all. None was refused.
  A rank's memory grows by about 85 bytes a team, or 150 with names, for as long as its worker lives. On 8aeee3aa it was about 130. A name's count can't be forgotten, since ranks would forget it at different times.
- Three ranks made a named team at each step, and mixed its runs and `put_global` with sends of 100 kB. With the host of rank 0 or of rank 2 paused for 6 s, every result was right.
  With either killed, its rank raised `Expelled`, and the others `PeerGone` once the host was expelled.

## Not explained

On 8aeee3aa, the run in which rank 0 let go of 20,000 kept teams at once had not ended after nine minutes. It ended at once in both runs with the new rule.

## The changed tests

No test in `tests/faults` and no judge had changed. These are in `tests/api`.

| tests | verdict |
| --- | --- |
| Those that only lost their mark | Stricter. |
| Kept spares | As strict. The longer timeout is for the 5 s, and the refusal is demanded of every rank. |
| Skipped steps, rebound teams, and teams made again | They now give names, so they prove the way on and not the old program. That is the rule's choice. The seeded programs demand that teams with no names mix nothing and end. |
| Second teams after timeouts | As strict, with both outcomes demanded. The replacement for the test of doubts also covers polling. |
| Teams ending | Stricter: all ranks in place of any. Using teams in any order now needs names, which has an upgrade step. |
| Out of step | As strict. A tile that crosses its team's end is still covered by an unchanged test. The wait for the news in the new test only picks one of two true errors. |
| Random plans | They leave out only the slices that are now refused, and three new cases demand that refusal. |
| Full backups | As strict: the same limit and assertion. |
