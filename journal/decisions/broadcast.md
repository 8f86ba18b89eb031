---
topic: Moving and keeping bytes
summary: "Passing it on from host to host, chunk by chunk."
---

# A value that everyone fetches

Measured on one 32-core machine that other work kept overloaded. Each of 25 nodes had its own network
namespace, with a link limited to 400 Mbit/s each way, so the links set the times and the cores did not.
One host puts the value, the other 24 fetch it at once, and every byte is checked. To repeat:

    unshare -rnm .venv/bin/python bench/broadcast.py [--size-mb 1] [--fault kill|pause]

## The problem

Every host pulled from the value's two keepers, and asked the owner first. On loopback that looks
harmless. Behind real links, all the copies leave through one or two of them.

| slowest host | before | now (e0d467b) |
| --- | --- | --- |
| 256 MB (one transfer takes 5.4 s) | 92 s; another run had not ended after 100 s | 5.7 s, or 1.06 transfers |
| the same, one fetching node killed halfway | | 8.3 s; the median host 5.6 s |
| the same, one stopped halfway | | 8.3 s; the median host 5.6 s |
| 1 MB (one transfer takes 21 ms), three rounds | 257, 257 and 388 ms | 120, 128 and 128 ms |

Each 256 MB figure is one run.

## What it does

- **Half the hosts ask the backup first**, by the parity of their id.
- **A busy source forms a line.** It serves the head itself, and answers each later request with the
  name of an earlier pull. That host sends each chunk on as soon as it has passed its checksum. The line
  ends 20 ms after the source has finished with the head, so a lone fetch is never sent anywhere.
- **A chain from 32 MiB, a binary tree below, and nothing below 256 KiB.** With `k` followers each, `c`
  chunks and depth `d`, the last host has the value after about `k × (c + d)` chunk times. For 30 hosts behind
  one keeper, that is `c + 30` in a chain and `2c + 8` in a tree. The limits come from this sum, not from runs.
- **Anything wrong sends a host back to the keepers**, from its last good chunk: a broken connection, a bad
  checksum, "I don't have it", or silence (250 ms in a tree, 1 s in a chain). Only the owner's word proves a value lost, as before.

The listing protocol knows nothing of this. Every host in a line is fetching, so the value is held, and its bytes never change.

## Three things that needed care

**Silence travels down a chain.** If a host stops, all those behind it hear nothing, and would rush to
the keepers together. So a host that is waiting for a chunk says so every 50 ms, and only the one right
behind the fault leaves the line. It gives up after four such spells, since its follower may reach a keeper that it can't.

**Cycles.** A host may cancel its pull and start another, or ask the second keeper when the first is
slow. If lines named hosts, two could end up waiting for each other. So they name pulls, and only a
pull's first request joins a line. Each pull then follows one that joined the same line earlier.

**Impatience undoes the line.** A second request is served out of line, and normally goes after 20 ms,
which a handshake between distant machines can take. So a long pull gives its first request 250 ms.

The first version also gave the host ahead 250 ms in a chain, and the table is from that version. On
an overloaded machine, the test that counts who goes back to the source then failed in 9 runs of 20: hosts
that were only short of CPU were taken for silent. One lost packet would do the same. A chain now waits 1 s;
side by side, the old version then failed 2 runs of 8 and the new one none.

## What it costs

- A fetch of over 4 MiB whose first keeper has just been paused waits 250 ms in place of about 20.
- A host with a slow link holds up those behind it. One that trickles steadily is never passed over. That has since been [mended](slow-hosts.md).
- A host that falls back shares its keeper's link with the head of the line. That is the 8.3 s above.
- A value of 1 MB is one chunk, so it is not pipelined. Smaller chunks might halve its time; we did not try.

## Options that we did not build

A tree planned by the owner needs to know who will fetch, and nobody does until they ask. Swapping pieces
among all hosts, as BitTorrent does, copes better with uneven links, but needs a map of who has
which piece, and values that fill out of order. The chain is already within 6% of one transfer.
