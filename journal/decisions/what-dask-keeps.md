---
topic: The client's rules
summary: "A ticket that is named before it is made, and why exceptions have none."
---

# What Dask keeps has an owner

**Problem.** Dask's pickle of a handle holds nothing. Arguments and results had holders, and other paths had none: exceptions, plugins, actors' calls and shuffles on disk
([3105](../bugs/3105-a-retry-after-a-disk-shuffle.md) to [3111](../bugs/3111-a-disk-shuffle-keeps-its-values.md)). Peer-to-peer shuffles had two kinds of ticket, and a gap between them.

**The rule.** A pickle that outlasts the call that made it is held before that call returns, and for as long as Dask has the thing that it was made for.
We listed every call of `dumps` and `error_message` in distributed 2027.1.0, and every use of `partd` in Dask.

| the pickle | its owner | held by |
| --- | --- | --- |
| a peer-to-peer shard | its shuffle | a named ticket |
| a batch of a shuffle on disk | the key of its directory, while a task needs that | a named ticket |
| a worker's or a nanny's plugin | its entry in the scheduler's table | a named ticket, and then the scheduler |
| a task's exception | that run of the task | what holds a result |
| the exception of `run` or `run_on_scheduler` | the answer | what holds an answer |
| an actor's arguments | the call | the caller, until Dask has sent them |

**A named ticket** is an open one, whose bytes the scheduler is given before it is in force. The scheduler cancels it when the owner goes, and never while its maker is still at work.

| option | verdict |
| --- | --- |
| The maker makes an open ticket, and then tells the scheduler. | Earlier code. A death in between leaked ([1104](../bugs/1104-a-shuffles-ticket-outlives-its-maker.md)). |
| The scheduler makes it, with a reusable ticket while its node is down. | Earlier code. Two restarts freed the values. Removed. |
| Name, tell, and then make. | Chosen. It needed two private calls in the client. |
| Named tickets for exceptions too. | Not built. An open ticket needs its keepers and a backup, so a task that failed for want of those would never end. |

The first version kept a plugin's ticket, and did not wait for its cancels at a close ([bug 3623](../bugs/3623-a-scheduler-leaves-its-tickets.md)).

**Costs.** Two round trips to the scheduler for each batch with handles, in place of one. A worker that receives shards waits for its own node, where the scheduler's had served.
Registering a plugin with handles needs a backup, as submitting a task does. The scheduler looks at its owners once a second. None of this was timed.

**Not reached.** A handle in a warning that Dask forwards, or in the exception of a plugin's `setup`. A shuffle on disk under Dask's local schedulers makes ordinary open tickets.

## The corners

These are too fine for the manual.

- Dask gives a result itself to the tasks on its Dask worker, so a file in it can be closed under them. So can a handle inside anything
  but a plain tuple: if you close the worker that put it, they get `HandleDropped`.
- If the scheduler is in your process, cloudpickle replaces the attributes and globals of your script's classes with its own copies.
  A handle among those outlasts your `drop`, until you delete it or the class. Pass it as an argument.
- What a peer-to-peer shuffle moves stays alive until its last output is made. What a lost worker had moved stays until Dask forgets that shuffle.

  A task whose exception has such a handle in it waits until the fault has passed.
