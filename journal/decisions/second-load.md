---
topic: Knowing that it works
summary: "One written without sight of the first, and timing every kind of handoff."
---

# A second full load, and timing every kind of handoff

## The problem

`counts` was written beside the implementation, and the two had grown to fit. Its bodies are plain tuples, which
are encoded directly. Its workers have one thread, and receive in batches. And only its 80 exchanges a second were
timed, so [slack](../superseded/slack.md) could hold the other 200,000 messages back by up to 0.2 s, and the figures only improved.

## What we did

`ensemble` was written from the README, the first two pages of the guide and the list of targets, and committed as a
script of its own (`559abbf`) before its author had opened the benchmark or the implementation. Both loads now time a
random sample of all their messages. Sender and receiver each keep a record, so a message that is lost counts as infinite.

The script had its own driver, which started the processes, read `/proc` and judged the memory. We could keep that and
run the floor beside it, or put its workers under the benchmark's driver. We chose the second, since two drivers
would be two definitions of every figure, and the script's could not span machines. The workers' threads, messages,
rates and sizes stayed. These things changed:

- The exchanges' starts and routes are drawn before the run, from the same distributions, and a message names its
  exchange by number. A timed message carries its sender as well as the time.
- The ages of the first values count from the start of the warm-up, so a slow set-up no longer ages them.
- Wrong bytes end the run. The script counted them as errors.
- Workers are forked from the benchmark, and not from a fork server.
- The script gave percentiles of how late the model's steps were. The benchmark gives only the worst.

The benchmark counts remote fetches, which the script could not, and that showed a wrong guess. The script read a
quarter more than it needed, to allow for fields that a neighbour had fetched already. On four nodes that is too
little: it makes about 0.93 remote fetches for each put, and the target is at least one. The rate is now worked out
from the number of hosts. On four it rose from 1.9 fetches for each put to 2.7, and on 60 it fell from 1.27 to 1.23.

## What the load does not show

- Its Zipf law for fetches is over each worker's latest news, so no value is popular everywhere. `counts` has those.
- It passes a handle on within about half a second, so slack, which goes by idle time, holds it back far less.
- It has no faults. It addresses workers by name, and a send to a dead worker's name waits for a successor, which would
  stop the sender's model.
