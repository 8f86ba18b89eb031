<!-- `make journal` writes this page. -->

# Superseded designs

## Knowing that it works

- [Fitting `make test` into 20 minutes](test-schedule.md). What `make test` runs side by side, and what it keeps apart.
- [Making way for a repair](making-way.md). Groups that move, so that a repair fits.

## Languages and tools

- [A save's lineage](lineage-of-saves.md). What a save may remove, and what a load takes.
- [A team's identity](team-identity.md). Matching teams by counting, and the spare teams that can't be told from correct programs.

## Moving and keeping bytes

- [Fetching a value before it is asked for](fetching-ahead.md). Guessing from the line of code that made a put. Removed.
- [Sending the bytes with the handle](sending-ahead.md). Answering a pull before it is made, and measuring a small gain in much noise.
- [Slack: handles that are in no hurry](slack.md). Letting handles that are in no hurry share packets and wake-ups. Removed.

## The exchange, and scale

- [Deputies: mail that outlives its sender's host](deputies.md). A third host keeps the mail that is slow to arrive, and forwards it if its sender's host is lost.
- [Direct delivery](direct-delivery.md). A message goes in one datagram, and its copy takes the old way. What that gains, and where it lost.

## The protocol

- [A new backup that never answers](new-backups.md). Which backups can be replaced, and three ways to get that wrong.
- [Keepers and copies](keepers.md). One list of keepers and one way to pull, in place of four mechanisms.
- [Losing both keepers, and getting one back](losing-both-keepers.md). How contents and open tickets come back with a value.
- [Membership](membership.md). Polling leases, and where 30 s really falls.
- [Not trusting the registry](sealed-registry.md). Seals, stalling in place of stopping, and restoring from what the nodes remember.
- [The registry: compare-and-swap in a directory, and in etcd](registry.md). Compare-and-swap in a directory with no locks, and in etcd.
- [Which returning keeper to believe](settling.md). Which returning keeper to believe about open tickets.

## The replicated log

- [Going back to a recovered log](going-back.md). How a node that had applied lost entries returns with its copies.
