---
topic: The replicated log
summary: "What the checker lacked, and the times of elections. Earlier checks were of the registry."
---

# Checking the log under load

The log promises that nothing is lost through rolling restarts, the loss of a rack or of most voters, and that elections neither hold up names for long nor shift an expulsion.
`moorings check` could kill, pause and cut off a leader, but had none of the rest. `make audit AUDIT=log` now runs [nine scenes](../../tests/audit/scenes.py) of it, each with 7 or 9 nodes and 27 workers.

## What the checker lacked

- **Its load forgot too soon.** A name was replaced about every second, and a ticket was forgotten with its worker. A rolling restart expels every worker, so little was left to lose.
  *Heirlooms* are tickets and names that are noted in a file before the faults, and used only after them.
- **Its judge excused the very losses in question,** since keepers that die within a repair's time may lose a value. Now a ready line ends that time, and the hosts of one rack are never all of a value's keepers.
  It also demands an expulsion after a host's pause of 30 s, where it allowed 33.
- **Its workers are poor clocks.** One that waits for a dead keeper asks the log nothing meanwhile. So a *probe* on each host takes a name and lists the published ones, ten times a second, and watches the other probes.

## Wrong guesses

With 216 heirlooms, the rolling restart caught bug 1701 under one arbiter, but **passed with five voters**. There a ready line took 0.14 to 1.5 s, which was enough to copy so little.
With 3,240 it failed 463 times. Both restart scenes now have that many.

We first took a sleeper's lateness as the sign of an overloaded machine, as the audit did. It showed 0.0 s while the median put took 0.8 s, presumably because the scheduler favours sleepers.
Both records now have the kernel's own count of how long a node's threads waited for a core. It excuses nothing.

## Figures

On `ebdde04a`, with five voters. Each is the slowest of the hosts that had no fault.

| the leader is | times | until a name can be taken and read, s | the slowest publish or lookup, s |
| --- | --- | --- | --- |
| killed | 12 | 0.92 to 1.39 | 0.84 to 1.56 |
| killed with its rack | 2 | 1.30, 1.54 | 2.10, 2.53 |
| paused | 8 | 0.96 to 1.26 | 0.77 to 1.89 |
| cut off, once with its rack | 3 | 1.06 to 1.40 | 1.02 to 1.77 |

On `8ad7be5e`, with the machine overloaded, 14 deaths gave 1.01 to 2.98 s, and 0.96 to 4.12 s. None of these runs has a delayed link.

Through three elections, a host that was paused for 29 s kept its workers, and one that was paused for 30.2 s lost them. The others expelled one that stayed away after 34.1 s, and 34.2 s on the later commit.

After three voters of five had died, `recover` brought back every value with a live keeper, whether it came before or after the leases ran out. That scene found [bug 1900](../bugs/1900-puts-with-no-leader.md), and fails until that is mended.

## What it can't see

Only a listing says which host backs up a published name's own object. For one that no listing has shown, [the judge accepts its loss](../decisions/narrower-excuses.md) when its publisher's host dies with another.

## Again, on 69640760

`make audit AUDIT=log` ran after the changes for large clusters, stripes and lookups. Eight scenes held. `voters-lost` lost nothing that had a live keeper, and failed only by [bug 1900](../bugs/1900-puts-with-no-leader.md), with 17 puts.
Names worked again 0.89 to 1.32 s after each of 14 kills of a leader, and 1.00 to 1.54 s after a pause or a cut.
