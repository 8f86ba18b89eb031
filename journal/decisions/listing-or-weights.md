---
topic: The protocol
summary: "Why an owner keeps the holders' names and not a count, and what batching buys."
---

# Listing or weights

Who should know that a value is still wanted? With **reference listing** the owner has the names of the
holders. With **weighted counting** it has one number: a handle carries a weight, a sender splits its
own, and a drop sends the weight home. Weights need no message for a handoff, and have no race in transit.

Both were given the same simulated load: 1,000 workers on 60 hosts, 200,000 handoffs and 460 puts a second,
sizes from 1 MB to 2 GB, a 250 ms window. It ran in two shapes:

- **Tidewater's:** 30,000 values with 100 handles each. A handle lives 15 s.
- **Relay:** 2,000 values with one handle each, which moves on every 10 ms.

Then 5% of the workers crashed, and all the others dropped everything.

| design | from | messages, bytes a handoff | the same, relay | pinned of 7,753 GB | relay, of 500 GB |
| --- | --- | --- | --- | --- | --- |
| weights, unbatched | model | 0.99, 28.7 | 1.02, 29.7 | 7,726 | 34 |
| weights, batched by host | model | 0.071, 7.6 | 0.109, 8.7 | 7,726 | 34 |
| the same, if a send can say "and drop" | model | 0.048, 3.3 | 0.002, 1.1 | 7,726 | 34 |
| listing, unbatched (window 0) | real code | 7.7, 167 | 8.8, 187 | 0 (of 778) | 0 (of 566) |
| listing, batched by worker, coalesced | model | 3.06, 83.2 | 1.11, 27.1 | | |
| listing, batched by host, not coalesced | model | 0.071, 14.5 | 0.071, 14.4 | | |
| listing, batched by host, coalesced | model | 0.071, 14.4 | 0.071, 3.1 | | |
| **listing as shipped** | real code | **0.088, 13.0** | **0.089, 10.6** | **0** | **0** |

The models (`testing/sim/src/load/rivals.rs`) see the same puts, sends and drops as the real code, and count
in our wire format. The weights are real 64-bit weights, which run out and are topped up. Every model is
flattered: none pays for backups, early flushes or a link's acknowledgements, or lists a sender in transit.
The last model row is there to check the method against the real code. The unbatched run of Tidewater's
shape used a tenth of the values and rates, because it is slow to simulate; with no batching, the cost
of a handoff should not depend on the rate.

## Why listing

**Weights are cheaper, and one crash ruins them.** Nobody knows what weight a dead worker had. A value
with 100 holders almost surely has one among any 5% of the workers, so 99.7% of the stored bytes could
never be freed. Listing freed every byte. A node could keep its workers' weights for them and survive
their crashes, but not its own: with 3 of the 60 hosts killed, weights pinned 7,723 GB, and listing none.

**Once hosts batch, the difference is bytes and not messages.** Any design that has something for every
peer in every window sends 60 × 59 × 4 = 14,160 messages a second, which is 0.071 a handoff. Listing's
extra 5 bytes a handoff come to 18 kB a second for each host.

## What each part buys

- **Batching by host** is nearly everything: 7.7 messages become 0.088. Unbatched, a handoff is an add,
  a delete, their two acknowledgements and a cover; the rest is the links' own acknowledgements.
- **Batching by worker** is nearly nothing. There are a million pairs of workers, so most batches have
  one entry. This is why the lists live in the node.
- **Coalescing** saves no messages, and at Tidewater's load no bytes either, because a handle outlives
  60 windows. On the relay it saves a quarter (14.4 to 10.6).

## Wrong guesses

- We had worked out 1.3 to 1.9 messages for batching by worker, and 2 or more for no batching. The
  figures are 3.1 and 7.7.
- The model says that coalescing saves four fifths of a relay's bytes. The real code saves a quarter.
  The likely reason is rule 2, which the model leaves out: a sender holds on until its handoff is covered,
  so it is often still a holder when the window ends.

## The runs

Simulated time, so only "ms of the simulator's time" depends on the machine. Commit 6e61b84.
Every frame has since grown by 2 bytes.

```
$ moorings-sim load --rivals --crash workers
200231 handoffs, 465 puts and 456 fetches a second for 10 s; 2993460 live handles
bookkeeping: 0.0883 messages and 13.0 bytes a handoff
last drop to free, all: p50 240, p99 456, max 497 ms
last drop to free, over 64 MB: p50 239, p99 453, max 497 ms
held late: 59.3 GB on average
a host, each second: 295 messages (busiest 436), 44 kB (busiest 45), 60 leases read, 57.3 ms of the simulator's time
pinned after the crash: 0 of 7753 GB
listing, batched by worker, coalesced: 3.0636 messages, 83.2 bytes
listing, batched by host, not coalesced: 0.0707 messages, 14.5 bytes
listing, batched by host, coalesced: 0.0707 messages, 14.4 bytes
weights, unbatched: 0.9905 messages, 28.7 bytes, 7726 GB pinned
weights, batched by host: 0.0707 messages, 7.6 bytes, 7726 GB pinned
weights, batched by host, with moves: 0.0482 messages, 3.3 bytes, 7726 GB pinned

$ moorings-sim load --rivals --crash hosts
200231 handoffs, 465 puts and 456 fetches a second for 10 s; 2993460 live handles
bookkeeping: 0.0883 messages and 13.0 bytes a handoff
last drop to free, all: p50 240, p99 456, max 497 ms
last drop to free, over 64 MB: p50 239, p99 453, max 497 ms
held late: 59.3 GB on average
a host, each second: 295 messages (busiest 436), 44 kB (busiest 45), 60 leases read, 43.3 ms of the simulator's time
pinned after the crash: 0 of 7753 GB
listing, batched by worker, coalesced: 3.0636 messages, 83.2 bytes
listing, batched by host, not coalesced: 0.0707 messages, 14.5 bytes
listing, batched by host, coalesced: 0.0707 messages, 14.4 bytes
weights, unbatched: 0.9905 messages, 28.7 bytes, 7723 GB pinned
weights, batched by host: 0.0707 messages, 7.6 bytes, 7723 GB pinned
weights, batched by host, with moves: 0.0482 messages, 3.3 bytes, 7723 GB pinned

$ moorings-sim load --values 3000 --handoffs-per-s 20000 --puts-per-s 46 --window-ms 0 --seconds 5 --crash workers
19974 handoffs, 46 puts and 46 fetches a second for 5 s; 299499 live handles
bookkeeping: 7.7182 messages and 167.3 bytes a handoff
last drop to free, all: p50 0, p99 0, max 0 ms
last drop to free, over 64 MB: p50 0, p99 0, max 0 ms
held late: 0.0 GB on average
a host, each second: 2569 messages (busiest 7531), 56 kB (busiest 168), 60 leases read, 41.0 ms of the simulator's time
pinned after the crash: 0 of 778 GB

$ moorings-sim load --values 2000 --handles-per-value 1 --rivals --crash workers
199921 handoffs, 464 puts and 438 fetches a second for 10 s; 1902 live handles
bookkeeping: 0.0886 messages and 10.6 bytes a handoff
last drop to free, all: p50 572, p99 809, max 928 ms
last drop to free, over 64 MB: p50 567, p99 813, max 928 ms
held late: 131.9 GB on average
a host, each second: 295 messages (busiest 424), 35 kB (busiest 37), 60 leases read, 32.3 ms of the simulator's time
pinned after the crash: 0 of 500 GB
listing, batched by worker, coalesced: 1.1135 messages, 27.1 bytes
listing, batched by host, not coalesced: 0.0708 messages, 14.4 bytes
listing, batched by host, coalesced: 0.0708 messages, 3.1 bytes
weights, unbatched: 1.0217 messages, 29.7 bytes, 34 GB pinned
weights, batched by host: 0.1092 messages, 8.7 bytes, 34 GB pinned
weights, batched by host, with moves: 0.0022 messages, 1.1 bytes, 34 GB pinned

$ moorings-sim load --values 2000 --handles-per-value 1 --window-ms 0 --seconds 3 --crash workers
199775 handoffs, 469 puts and 435 fetches a second for 3 s; 1890 live handles
bookkeeping: 8.8389 messages and 186.9 bytes a handoff
last drop to free, all: p50 0, p99 0, max 0 ms
last drop to free, over 64 MB: p50 0, p99 0, max 0 ms
held late: 0.1 GB on average
a host, each second: 29430 messages (busiest 76245), 622 kB (busiest 1701), 60 leases read, 609.0 ms of the simulator's time
pinned after the crash: 0 of 566 GB
```
