---
topic: Languages and tools
summary: "Every host tries, and a wrong guess about `srun`."
---

# A job's last save

`run --checkpoint` tried one save, and then stopped nodes that had every byte. Bugs 3024 to 3037 were many triggers of that one loss.
Now it tries through each live node, and goes round again for 300 s. Waiting for ever was not built: outside a batch system nothing would end it.

## Telling a hung disk from a slow one

A deadline for each task would fail a large save on a slow disk. So scribes report progress, and no sync has more than 64 MiB to wait for. The cost of those syncs was not measured.
A scribe that is silent for 30 s loses its share only to one that has finished its own. Otherwise a pause of the whole disk would leave one host with everything.
If nothing at all moves for 90 s, the try ends, and the next host's begins. That first gave up on one slow sync too, which was bug 3321.

## A wrong guess about srun

With SIGTERM blocked only on the launcher's side, the job under Slurm still lost its nodes, and `srun` said "forcing job termination". That was taken to mean that it kills its step.
So the launcher was made to kill `srun` and its watcher after the warning, and the supervisors to block the signal. The test passed.

Then a test with no warning, which was meant to fail, passed too. With the killing taken out, 12 of 12 cancelled jobs were saved, and both that ran into a real limit of one minute.
Blocking had been enough. Only the tests' release of Slurm was tried.

## Chains

`tests/saves/test_checkpoints.py` runs 18 faults in a seeded order on one small disk: signals, kills, pauses, a full disk, and rival saves. It found nothing new.

## Costs

- A job whose save can't succeed keeps its hosts for 300 s more.
- Under `--checkpoint`, a SIGTERM waits until the nodes have started, and does not stop a node.
- A silent host is declared dead at the end of the job.
- On a disk with no locks, an abandoned partial save delays a job's start by 20 s, and its save by 3 s. That was 60 s at first, which is longer than Slurm leaves (bug 3379).
- While a stuck process has the lock, no job starts (bug 3380).
