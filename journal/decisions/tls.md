---
topic: Moving and keeping bytes
summary: "Authenticating from one secret, arrays in the clear against encrypted, and what the main job paid."
---

# TLS from one secret, and what it cost

Workers unpickle what arrives, and after the handwritten handshake nothing on a connection was authenticated. So anyone on the path
could run code in every worker. [The threat model](../../docs/operations/security.md) says what holds now.

## The pieces

| question | chosen | and not |
| --- | --- | --- |
| How does a secret authenticate TLS? | Both ends derive one Ed25519 key, and show it as a raw public key. | Pre-shared keys, which rustls does not offer. Certificates made from the secret, which add dates and parsing for nothing. |
| What does a stranger get? | An alert. The server name is derived from the secret, and nobody without it is answered. | The public key, against which anyone who can connect could test guesses. |
| Links | rustls's own records, on the node's loop. | Records of our own. They might save part of the 5% below, and were not built. |
| Pulls | Pieces of up to 256 KiB, sealed under keys that TLS exports. | rustls's records, which copy twice more and can't leave anything in the clear. Not built. The kernel's TLS, which our test machines lack. |
| Which bytes may be in the clear? | A value that its worker declares to be one plain array. The mark follows its copies. | Ranges within a value. A pickle's buffers can be pickles, and so can `bytes`. So a `dict` of arrays pays for encryption. |
| `moorings run` | The same TLS, and a deputy that calls again. | Stopping with the connection, as before: one flipped bit would have lost a node's values. |

Microseconds for 1 MiB in the cache, the best of 300 on a busy Xeon:

| | encrypt (AES-128-GCM) | keyed check |
| --- | --- | --- |
| ring, which the etcd client uses | 108, and only in place | 485 (GMAC) |
| **aws-lc** | 67 | 33 (GMAC) |
| keyed BLAKE3; SHA-256 | | 166; 716 |
| for scale: the old CRC, which anyone can forge; a copy | | 12; 38 |

We had meant to use ring for both. Its GMAC alone would have made the clear way the slower one.

## Arrays: in the clear, or encrypted

The rule was fixed beforehand: encrypt by default if that costs under a tenth of the exchange. Both ways are built, and both stay.

    .venv/bin/python bench/encryption.py

One exchange at a time, over loopback, with the bytes travelling twice. Medians in ms of three runs, on a 32-core AMD EPYC virtual machine that ran
nothing else but whose host was busy. The two ways took turns within each run, on 7e365c8.

| | clear, with a GMAC | encrypted | encrypted over clear | before (cf51316) |
| --- | --- | --- | --- | --- |
| 1 MB | 2.67, 2.22, 2.49 | 3.14, 2.85, 2.93 | 1.18, 1.28, 1.18 | 1.54, 1.46, 1.55 |
| 16 MB | 21.1, 20.9, 19.5 | 28.6, 26.7, 26.6 | 1.36, 1.28, 1.37 | 16.0, 17.3, 18.6 |
| 128 MB | 150, 126, 145 | 211, 168, 184 | 1.41, 1.33, 1.27 | 109, 102, 115 |
| 2 GB | 3,204, 3,053, 2,690 | 4,003, 3,978, 2,960 | 1.25, 1.30, 1.10 | 2,813, 2,007, 1,899 |

On a busy Xeon the ratios were 1.09, 1.13 and 1.19 for the first three sizes (one run). **So arrays are in the clear by default.**
The last column flatters the old code, whose one cluster did not take turns with another.

## What the main job paid

`moorings bench counts` at full load: 60 nodes, 1,000 workers, 200,000 handoffs a second. Runs alternated, for 20 s each in the first three rows
and 12 s in the last three, on two such virtual machines. Their hosts were busy, and both builds were far slower than
[our usual figures](../../docs/reference/performance.md). The wait is of the direct 1 MB exchange, in ms.

| p50: before | after | p99: before | after | p99 over the loaded floor's: before | after | nodes' cores: before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11.4 | 30.4 | 220 | 322 | 8.7 | 6.7 | 10.9 | 10.7 |
| 8.1 | 10.8 | 32 | 105 | 3.5 | 5.9 | 10.8 | 11.9 |
| 6.4 | 13.9 | 50 | 95 | 4.2 | 6.3 | 11.0 | 11.6 |
| 15.6 | 26.9 | 87 | 103 | 5.8 | 4.8 | 11.4 | 11.8 |
| 9.6 | 11.8 | 36 | 40 | 3.4 | 3.4 | 11.8 | 12.8 |
| 9.4 | 14.5 | 37 | 54 | 2.7 | 5.3 | 11.8 | 12.6 |

**It was slower in every pair**, by a median of 1.6 times at p50 and 1.5 at p99. The nodes took 6% more CPU, on a machine that had little to spare.
Every run held over 198,000 handoffs a second, had no error and passed the memory gate. Node memory stayed at 93 or 94 bytes a handle in the
three pairs for which we kept it. Full load with `--encrypt-values` was not measured.

In a profile at a fifth of that rate, on the Xeon, TLS's records took roughly 5% of the nodes' time. It is spread thinly, as cache misses would be:
sealing 128 bytes takes 63 ns when all is warm. Handshakes took under 1%.

## Lending pages lost again

The source used to [lend its pages to the socket](bulk-transfer.md#sendfile-lost-and-then-won) and read none of them. That had to go for two reasons.
The tag's key is the connection's, so the source must read every byte. And a lent page can be freed and reused while it waits in the socket,
which someone on the path can prolong. A check at the puller catches that, but too late: if a pickle got the page, it has left in the clear.

We guessed that the copy was what the exchange had lost, and tried lending again with no receipt, as a bound on the gain (ea82e61, removed in f3e3367).
One idle cluster at a time on the EPYC, medians in ms:

| | before | **copying** | lending |
| --- | --- | --- | --- |
| 1 MB | 2.38, 2.23, 2.29 | 3.03, 3.20, 3.40 | 2.94, 2.86, 3.18 |
| 16 MB | 24.5, 24.3, 26.1 | 25.8, 27.0, 26.3 | 22.6, 22.9, 23.5 |

The guess was wrong. At 1 MB lending wins back a quarter, so most of the loss is probably the source's reading what another core wrote. On the Xeon the whole
loss was 0.1 to 0.2 ms in most runs. Lending's runs at full load were cut off by our own time limit, so we have no figure for them.

Two things are worth trying. With a receipt, lending would be safe, and gains a tenth at 16 MB. And the *worker* could make the tag while the bytes are
in its cache, as it makes the CRC, under a key of the value's own that travels encrypted. Then the source would again read nothing.

## What the tests found

- **A deputy that missed the end.** A flipped length left it waiting for an answer just as the job ended, and it then called a launcher that had stopped listening.
  The launcher now listens until its deputies have gone and tells each caller to stop, and a deputy waits 3 s for an answer where it waited 10.
- **Three planted flaws**, all at once. Skipping the GMAC's check failed the flipping tests, and allowing every value in the clear failed the capture.
  Closing strangers in plain order of age failed only `strangers_who_keep_coming_do_not_push_out_a_slow_member`, and not the test in namespaces, whose strangers come too slowly.

## The corners

These are too fine for the manual.

The log's connections need only the secret and the same version, since a joiner has no name yet. Each packet on them names its cluster.

After the handshake, messages, values, questions and the log go on under AES-128-GCM, with a key for each direction that
the TLS session exports, and a count for a nonce. An array in the clear has the same cipher's tag (GMAC).
As a rule each 256 KiB of it has one under a random key of its own. That key and tag are made once, stay with every copy, and travel only encrypted. No byte is given to a worker,
counted as saved or passed to another host before its tag has been checked.

At most 256 callers can be waiting to prove themselves to a node, each for 3 s. When more come, those go first that have not asked for
the cluster by a name that is derived from the secret. So strangers' connections don't keep members out, and cost no signature. That name can
be overheard, and someone who has it can slow new connections with a flood of handshakes. The port of `moorings run` bounds only callers
without that name, so such a flood can use up its threads and open files. Nothing here withstands a flood that fills the network.

Bytes that make no sense close the connection that they came on, and a worker that writes them is
expelled. Others carry on. This is tested on real nodes, beside workers that check every value, with
garbage on the port, inside an authenticated link or connection of the log, on the socket and in a worker's shared memory, and
with requests that are well formed but senseless (`crates/cli/tests/client/garbage.rs`). `testing/fuzz` does
the same to the decoders, guided by coverage.
