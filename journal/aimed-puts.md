# Aimed puts

## The problem

An exchange moved its bytes twice, one after the other: to the backup, and then to the consumer. Between separate machines it took two to three
times one raw transfer. [Fetching ahead](fetching-ahead.md) and [sending ahead](sending-ahead.md) hid a round trip by guessing from the line of code that
made the put, and never showed a gain at p99. Both are gone. A program now says `to=`.

## How the consumer becomes the backup

| how | for | against |
| --- | --- | --- |
| Each value names its own backup | No groups to open. | Keepers would leave the view, and with them every rule of recovery. |
| A group for every pair, implied by its id | No change of view, ever. | An expulsion must then make 2 × 59 groups real, nearly all empty, and every walk over groups needs a second form. |
| Only send a spare copy early | The smallest. | Both transfers still leave the owner's link. It halves the wait only where that link is idle and twice as fast as needed. |
| **A group for a pair when it is first missed, and a spare copy meanwhile** | Chosen. The rules don't change: a put only picks a group. | The first put to each host is not a single transfer. A host's failure takes more views to repair. |

Only the last two were built, and both are needed: the spare copy also serves a list of consumers, and one in the owner's rack.

- **Views.** Each new view holds up every link until its receiver has read it. Random pairs on 60 hosts would open 3,540 groups one by one, for minutes.
  So a node that misses more than eight hosts asks for all the rest at once. A grid's ranks have fewer neighbours than that.
- **Ordinary puts keep to their three groups.** Spread over 59, nearly any two deaths at once would lose something, for programs that never asked.
- **An empty aimed group is repaired like any other,** and only then retired. Retiring it as soon as its consumer fell silent would save two views, and is wrong: the consumer
  may answer a put while the request is on its way, and a saved value would go with the group.
- **A spare copy has no timer.** We first gave it 5 s. That throws away a 2 GB copy on a slow link, and a time long enough for that breaks promise 5.
  The owner says when it frees the value.
- **A consumer that is avoided as a backup still gets its spare copy.** At first it did not, and a test lost one consumer in about fifteen new clusters. We blamed
  slow look-ups, and then a stale view, and mended both to no effect. A host that has just joined may refuse its first connection, and is then avoided for 3 s.
- **A name that can't be found** costs a put 25 ms, and then nothing for 2 s. That was at first the whole limit, and on a starved machine one put in
  about twenty then lost a consumer whose look-up was merely slow. A put now waits up to 250 ms for the registry's first answer.
