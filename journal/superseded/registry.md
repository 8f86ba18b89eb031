---
topic: The protocol
summary: "Compare-and-swap in a directory with no locks, and in etcd."
---

# The registry: compare-and-swap in a directory, and in etcd

Membership needs linearizable `get` and `swap` on a few small keys. Nodes get paused and killed, so
no process may hold anything that another needs. Once a second, each of 60 nodes reads the view,
lists the leases and renews its own, and that must cost little.

## In a directory

| Option | Verdict |
|---|---|
| `flock`, or SQLite | A paused holder blocks everyone, and so blocks its own expulsion. |
| A lock that is stolen after a timeout | The old holder wakes and finishes its write. |
| `link` to generation N+1 | Right until old generations are pruned. Then a sleeper makes a pruned one again, and thinks that it won. |
| Rename a head file from one random name to the next | Can be made right, but each read is a directory scan with retries, and values need collecting. |
| **Propose, remove the rivals' proposals, compare, rename** | Chosen. |

The first four were ruled out on paper and not built. In the chosen one, the commit is the rename
of a file that any rival may delete, so the kernel does the fencing. A read is one file read. There
are no generations to prune, and fencing also clears what killed writers left. The argument is at
the top of `crates/registry/src/file.rs`. The price is that two live writers can knock each other
out, so they back off at random, and give up with an error after 64 tries.

**Each key is a directory**, not a file, because a scan may miss a file that is being renamed over.
With 200 files of 200-byte names under constant replacement (Linux 6.18), 0 of 8,219 scans missed
one on ext4, but **16,767 of 19,057 did on tmpfs**. Live leases would have seemed to vanish, and
tests on a disk would never have shown it. A key's directory stays put while its value changes.

A 200-byte name doesn't fit in a file name as base64 (267 bytes) or with percent escapes (600).
So `/` and NUL become 0xFF and 0xFE, which UTF-8 never uses. A filesystem that insists on UTF-8
names refuses names with those two characters.

## In etcd

| Option | etcd's CPU under 60 idle nodes | Verdict |
|---|---|---|
| The JSON gateway | 32% of a core (one run, from a short script) | Fails under strict TLS. |
| `etcd-client` | not measured | Needs `protoc` to build. |
| **gRPC on `h2`, with hand-declared messages** | 18% and 21% | Chosen. |

The gateway was the first guess, being plain HTTP. But it passes each request to etcd as a client,
showing the *server's* certificate. With `--client-cert-auth` and a server certificate that is only
for serving, etcd 3.4.23 rejected its own gateway ("certificate specifies an incompatible key
usage"), and the request failed. The TLS test uses just such certificates.

- **Reads race.** A read goes to the member that last answered. After a failure or 250 ms of
  silence it also goes to the next, and the first answer wins. Short timeouts in turn would fail
  every call on an etcd that is merely slow. With three members, swaps worked again 1.0 to 2.0 s after
  the leader was killed, and 0.9 to 3.0 s after it was paused (seven runs each, election included).
- **A swap is sent once.** Sent again, it could find its own value and report a loss. It first
  reads the key, which finds a working member and spares etcd's log the swaps that would lose. If
  the write then gets no answer, the caller gets an error, and the swap may still be applied later.
  Since swaps compare values, a caller should not write the same value twice.
- **We compact.** By default etcd keeps every revision until it reaches its quota, and then refuses
  writes. Renewals alone would get there. So the swap that makes each 20,000th revision discards all
  but the last 20,000. That applies to the whole etcd, so `?history=all` turns it off where something
  else compacts. The test writes 20 MB under an 8 MB quota, and shows that it fails without this.

## Cost

From `cargo run --release -p moorings-registry --example cost -- URL`, on a 32-core virtual machine
with other work running. Median / 99th percentile in µs, each the worse of two runs. etcd is one
member of 3.4.23 on loopback, with its data on ext4.

| | ext4 | tmpfs | etcd |
|---|---|---|---|
| get a name | 4 / 14 | 3 / 8 | 372 / 3,497 |
| get a 4 KiB view | 1 / 3 | 1 / 3 | 374 / 2,532 |
| list 60 leases | 129 / 191 | 123 / 228 | 454 / 3,959 |
| create a name | 34 / 127 | 17 / 63 | 1,028 / 6,139 |
| renew | 129 / 356 | 16 / 49 | 1,051 / 8,071 |
| 60 idle nodes together, share of one core | 3.6% | 3.0% | 6.4%, and 21% in etcd |

That is about 0.1% of a core in each node, so there is no cache and no watch.

## How it is checked

Six processes race on a counter and on a key that is deleted and made again, while they are
stopped, continued and killed at random. Their records must form one chain, and another writer
must get through while all six are stopped. The tests failed, as they should, for each of four
deliberate faults: not removing rivals' proposals, not comparing after that, sending a swap to etcd
again, and ignoring etcd's verdict. The etcd tests pass on 3.4.23 and 3.5.1.

## Limits

- The directory is not synced, so a power cut may take it back to an earlier state.
- It has not been run on a shared filesystem. NFS's default caching would give stale reads.
- A writer killed in the middle of a swap leaves a few directory entries until the next write of
  that key, and so for good if there is none.
- Behind a failing disk or a hung mount, a call on the directory takes as long as the kernel does.
- etcd's user names and passwords are not supported. Client certificates are.
