---
topic: Moving and keeping bytes
summary: "When a fetched value should travel with its handle."
---

# When a value should travel with its handle

A worker that has fetched a value could hand on the bytes with the handle. The owner then forgets that
holder and can free its copy sooner, and the next holder need not fetch. But a handoff is no longer a few
bytes, it waits for the copy, and the value has no backup.

## The options

- **Always.** A 2 GB value would move at every handoff, whether or not the receiver reads it.
- **Below a size**, which is `--carry-limit`. 0 is never, and 1 MiB is always for the values of `counts`.
- **Only once the owner has freed it.** The owner still forgets a holder that has fetched. To pass the handle on, that holder first asks
  to be listed again, and sends the bytes only if the value is gone. This is 66fa26c, removed in 0f7572a.

## The numbers

`moorings bench counts --duration 12 --set carry_limit=…` at `a085dac`, in turn, on 32 AMD cores, with a slack
limit of 0.05 s. One build serves all three, so there is no losing commit.

| limit | 1 MB exchange p50, ms | p99 | loaded floor's p99 | fetch up to 10 KB, p50 | stores, GB |
| --- | --- | --- | --- | --- | --- |
| 0 | 4.9, 4.6* | 10.5, 9.3* | 5.4, 3.5* | 0.87, 0.77* | 10.2, 10.1 |
| **16 KiB** | 5.2, 6.2*, 14.0* | 18.7, 15.3*, 39.8* | 6.6, 5.4*, 10.6* | 0.91, 0.98*, 2.25* | 10.1, 10.2, 10.4 |
| 1 MiB | 6.4*, 64* | 24.8*, 345* | 6.6*, 56.5* | 1.13*, 12.3* | 10.5, 10.4 |

\* The machine's host took 3 to 10% of its CPU during this run or the one paired with it.
The last run at 1 MiB did not hold its rate, and we can't say how much of that was the host.

`counts` seldom passes on what it has read, so `bench/carrying.py` does: sole handles go along chains between 8 hosts, and all or a
twentieth of their holders read them. These are thousands of handoffs a second, in three alternating runs of 1.5 s on a machine that others
kept busy, so only large differences count. The maker drops its handle at once; when it keeps one, the figures are much the same.

| | 8 KiB, all read | 8 KiB, a twentieth | 1 MiB, all read | 1 MiB, a twentieth |
| --- | --- | --- | --- | --- |
| never | 42, 47, 44 | 83, 79, 108 | 8.5, 8.6, 13.2 | 22, 29, 34 |
| always | 34, 46, 57 | 66, 88, 108 | 8.7, 12.7, 7.7 | 21, 19, 15 |
| once the owner has freed it | 17, 17, 11 | 86, 95, 45 | 5.9, 6.2, 3.6 | 29, 30, 20 |

## The choice

Asking the owner lost: where every holder reads, the round trip in each `send` makes it 1.4 to 4 times slower, and `send` can then wait for a
silent owner. It was not run on `counts`. Always carrying lost too, since it moves large values that nobody reads.

The default stays at 16 KiB, but **no run shows that it is faster than never carrying**. We had expected a clear gain where all read. It stays
because it costs nothing that we can measure at that size, and lets an owner free a small value, or be lost, without its readers noticing.
A job that passes on handles that it has read, to workers that will not read them, should try `--carry-limit 0`.
