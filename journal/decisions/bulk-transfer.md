---
topic: Moving and keeping bytes
summary: "Page faults, why `sendfile` lost and then won, and going round a silent source."
---

# Moving a value's bytes between hosts

Measured between two processes over loopback, on a 32-core virtual machine (Linux 6.18) while other
work kept 5 to 20 cores busy, so trust medians more than tails. Each pull takes turns with a plain
blocking TCP request and reply, reads bytes that no cache holds, and is verified. To repeat:

    cargo run --release -p moorings-transport --example transfer -- small cold large mixed paused

Commit 748655b has the losing options behind environment switches. Nothing here was measured on a real network.

## Where it stands

Three runs each.

| | plain TCP | pull |
| --- | --- | --- |
| 1 KB, p50 | 14 to 25 µs | 41 to 95 µs |
| 1 MB into warm pages, p50 | 244 to 268 µs | 434 to 505 µs |
| the same, p99 | 0.41 to 0.66 ms | 0.98, 1.03 and 4.9 ms |
| the first 1 MB on a connection, p50 | | 557 to 617 µs |
| 1 MB into fresh pages, p50 | 873 to 933 µs | 978 to 1,070 µs |
| 2 GB into fresh pages | 1.69 to 1.97 s | 0.84 to 1.17 s |
| 1 MB during a 2 GB pull from the same source, machine overloaded | | p50 433 to 514 µs, p99 5.7 to 7.3 ms |
| 1 MB whose first source has had SIGSTOP | | 23 ms, then 0.3 to 0.5 ms for the next ones |

A warm 1 MB pull takes 1.8 times as long as plain TCP, which is further off than we wanted. The CRC
costs 112 µs for a megabyte that is not in the cache and 15 µs for one that is (CRC-32C: 110 and 12, so
we took the 64-bit one). The caller and the transport's thread also wake each other twice.

## The first version took three times as long as plain TCP

Its p50 was 879 µs against 299 µs. We suspected the checksum or the socket buffers. It was mostly the
congestion control: this kernel's default is BBR, which paces a burst.

| 1 MB, p50 | |
| --- | --- |
| BBR | 825 to 926 µs |
| BBR, buffers fixed at 4 MB | 489 µs once, which misled us, and then 829 µs |
| Reno | 503 and 522 µs |
| **Cubic** | 466 µs |
| Cubic, buffers fixed at 4 MB | 600 µs, in a run where plain TCP was a third slower too |

So a socket that would get BBR gets Cubic, or Reno where only root may have Cubic. Any other default
is left alone, and so are the buffers.

## `sendfile` lost, and then won

It has since [lost again](tls.md#lending-pages-lost-again).

The first version lent the store's pages to the socket (0dbf1a1, removed in 9f492e6). The socket refers
to them after the call returns, so the source had to keep the value until the puller sent a receipt.

| | `sendfile` | `write` |
| --- | --- | --- |
| 1 MB, p50, four alternating runs | 500 to 608 µs | 538 to 627 µs |
| CPU for each, both sides | 536 to 673 µs | 567 to 655 µs |
| 2 GB, six runs | 0.72 to 0.84 s | 0.64 to 0.91 s |

We expected a clear win. But the source must read every byte for the CRC anyway, and that pays for the
cache misses that make a copy expensive. With a tie, the simpler one wins: one `writev` for each chunk, no
receipt, and no way for reused pages to reach the wire. A fast network card might change the result.

That was the wrong test: one warm connection on a quiet machine. At full load the source's bytes are in another core's cache, and a
transfer took 0.72 ms with `write` and 0.58 to 0.60 with `sendfile` (means of a quiet run each; fixing the buffers at 2 MB, or Reno, changed
nothing). We then removed the reason for the tie. A worker sums a value of 256 KiB to 4 MiB just after copying it, a puller keeps the sums that
it has checked, and the source reads nothing (61e2261). The sums now guard the value from the worker onwards.

There is still no receipt. If a lent page is reused before it is sent, the puller finds a wrong sum and asks again. A socket can keep
part of a huge page from being freed, so the store gives back a whole one whenever all of it is free.

## Page faults are the cost of a large pull

| helper threads calling `MADV_POPULATE_WRITE` | 2 GB into fresh pages, six runs |
| --- | --- |
| none | 1.48 to 1.78 s |
| **one** | 0.82 to 0.93 s |
| two | 0.72 to 0.84 s |
| four | 0.66 to 0.86 s |

One takes most of the gain, and the cores belong to the simulation. A short pull makes the same call
itself, once, which took 1 MB into fresh pages from 1.17 to 0.94 ms.

Once large values lay in huge pages, the one helper became the slowest part of a 2 GB put. On an overloaded
machine, a put with its backup took 2.8 to 6.1 s with one helper and 2.3 to 5.4 s with four (four puts each), and
2.2 s twice with two. Those runs are too noisy to choose a number by. A pull now has a helper for each 32 MiB, up to four and
to half the cores.

That call needs the process's lock on its mappings. While our benchmark unmapped a whole 2 GB store
between rounds, one short pull waited 156 ms; with one lasting store, as in a node, the slowest took 16 ms.

## Threads

With two threads in one runtime, a 1 KB pull took 108 to 158 µs at the median; with one, 52 to 54 µs.
One thread alone would put short pulls behind long ones. So there are two *lanes*: pulls of up to 4 MiB
have one thread and up to 8 connections to a peer, and longer ones have two threads and up to 4. A fifth long
pull from one peer waits for a turn. Idle connections [are closed after 30 s](../runs/bugs.md#pools-of-connections-only-ever-grew), except one short one to each peer.

## A silent source

Giving up on a source after a timeout needs a timeout that is short for a stopped host and long for a
busy one. So a pull does not give up: after 20 ms plus four usual reply times (at most 250 ms) it asks the
next source as well, and whichever delivers wins. A wrong suspicion costs one request and one connection.
A source that let a pull down is tried last for 5 s.

Only one reply can write to the blob, so changing source throws away part of a chunk. Two sources that answer
at once and then crawl would displace each other for ever, so each change doubles the patience. Our first
test of slow sources passed with that doubling removed; a second one fails without it.

A source that trickles steadily is never replaced, however slow it is. That has since been [mended](slow-hosts.md).

## Trust

This has been replaced by [TLS](tls.md).

Both ends prove the secret with HMAC-SHA256 over two nonces, the cluster, both nodes and the purpose. The
dialer goes first, so connecting to a node yields nothing to guess the secret from. After that, CRCs catch
accidents only: traffic is neither encrypted nor signed, and someone who can rewrite packets can take over a connection.

## Bugs that the tests found

- **An answer under a lost identity.** On two cores, a node that had just changed its id served one more
  pull on an old connection: the task read the request before it noticed its cancellation. It now looks after every request.
- **A replaced address was ignored** while a dial to the old one was pending, which cost up to 3 s. The
  garbage test showed it by slowing from seconds to minutes.
