---
topic: Knowing that it works
summary: "Each claim, what was tried against it, and the four that did not hold."
---

# Attacking the threat model

A model that wrote none of the code listed the claims of [Security](../../docs/operations/security.md), and wrote attacks from that page, the
guides and the existing tests. The code was read while those were being built, and suggested the rest. All ran against real nodes on one busy
machine. No way was found to run code, read a pickle, deliver a wrong byte or join without the secret.

## What did not hold

| claim | attack | what happened | now |
| --- | --- | --- | --- |
| A writer to the registry can only stall, expel or roll back | Another user makes the `file://` directory first, with `view.key` as a link to a directory of the victim's | The node joined, and **deleted the file that was there**, which it took for a rival's proposal | A directory that is another's, or that others can write to, is refused |
| A writer to the registry can't stop a node | 150 MB of rubbish under `leases/` in etcd | A node's peak memory went from 14 to 513 MB, with nothing to bound it. etcd holds 2 GB, so the kernel could be made to kill every node | An answer is cut off at 16 MiB. The price: `restore` used to remove all that rubbish, and now asks for the prefix to be emptied first |
| Stopping a job's node takes forged refusals for 5 s on end | Break its connection to the launcher for 6 s, and then refuse for half a second | The node stopped. The 5 s were counted from the break | They are counted from the last call that was not refused |
| Rolling back concerns nodes that start or were paused, and only "mixes histories" | Pause four nodes, put back the first view, let four honest nodes start on it, and resume | The four obeyed the other history's later view. Three took themselves for expelled and emptied their stores: **12 of 18 saved values**, held by a live worker, were gone, and their fetches timed out | Partly: a later view that gives out an id a second time now stalls the node. The page says what is left |

The first three each have a test that failed before. The last is left to etcd's access control by design. Twice without the pause, every node saw
both views of one number, stalled and kept its values. But whoever is on the path to etcd needs no pause to hide a view. So a node now
checks that a later view can follow from its own: counters of ids don't go back, and no id names another store. That does not catch every fork.
A chain of digests in the view would, up to its length, but the model's states with different pasts would no longer merge.

Smaller corrections to the page: a starting node waits on a forged lease, and does not exit; cutting off both keepers makes a value unavailable, and not lost;
a job's node also stops after 15 minutes without its launcher; what `dumps` gives is protected only by the user's own channel.

## What held

| claim | tried | seen |
| --- | --- | --- |
| A handshake serves one purpose, cluster and node | With the **same** secret: a deputy's dial to a node, and a node's dial to the launcher's TLS, to another cluster and back to itself | All refused. No put was saved until the relay led to the right node |
| Strangers learn nothing | `openssl s_client` with TLS 1.3, 1.2 and a guessed protocol name | An alert of 7 bytes, and no key |
| Strangers don't starve members or fill the log | 38,000 connections of garbage in 4 s | One line in the log, and an exchange worked afterwards |
| An overheard name only slows connections | A recorded first message replayed 134,000 times in 8 s, with 800 connections kept open, while the member's were cut before each exchange | 52 exchanges of 1 MB, all right: median 0.11 s and at worst 0.43 s, against at worst 0.10 s without the flood |
| Forged records only stall | Keys that are empty, not UTF-8, `../view`, or have terminal escapes; a lease under `n02`; 1,000 leases; a dead node's lease and name put back | No node stopped, the log escaped the key, and values could be fetched after `restore` |
| Secret files | Another user's, also in the default place; a link to an open one; one letter and 15 spaces | All refused |
| The page | 40 requests on each of loopback and `0.0.0.0`: empty and wrong tokens, foreign and missing `Host`, odd paths | No token, no page off loopback. No foreign `Host` on either |
| `moorings run` on one machine hides its secret | The command's environment, and its files' modes | Not in the environment, and in a directory of mode 700 |
| Captures, and flipped, injected, replayed and relayed bytes | `tests/networks/test_security.py`, and its flips again with values of 70 MB, which travel in stripes | All passed, the large values in 21 exchanges with 18 flips |

## Read, and not attacked

- **Nonces.** Each direction of each connection exports its own key, and the count only grows, for skipped pieces too. No reuse was found.
- **Unchecked bytes** are read straight into the store, but only beyond the part that is finished, which is all that a worker or another host is shown.
- **In the clear** is something that a value must ask for, and only a plain array does. The choice travels in an encrypted frame. Arrays of objects are pickled.
- **`shm`.** A worker's side is sound, given its two `unsafe` calls. A node holds a `Blob`, with a safe `as_slice`, for room that a worker is still writing. Only its own care keeps it from reading that.
- **The launcher's port** does not bound callers that have overheard the job's name. Closing the oldest could cut off real deputies while a large job starts, so the page says it instead.
- A forged TLS alert would make a node log that a peer's secret differs. It misleads, and changes nothing.

Not tried: a false etcd that speaks broken gRPC, etcd's access control, real Slurm, and timing.
