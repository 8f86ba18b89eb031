---
topic: The replicated log
summary: "Where a node remembers its cluster."
---

# Where a node remembers its cluster

**Problem.** A node leaves notes for the next process at its address: when its cluster was founded, which generations it has left voters in, and who joined last. Each only ever makes that process refuse something.
They were beside the socket, in `/tmp` or `/run`. So an ordinary reboot was enough for [3863](../bugs/3863-an-old-node-that-wakes-during-a-reboot.md) and [3864](../bugs/3864-an-emptied-folder-lets-a-generation-fork.md), which give wrong answers.

| place | |
| --- | --- |
| `/var/tmp` | Local, and writable where homes are not. But a diskless host loses it at each boot, and systemd empties it of month-old files. |
| Beside the secret | Often read-only, as a mounted secret is. |
| **`~/.local/state/moorings`** | The usual place for such state, and it is there on diskless hosts too. Chosen, with `--state-directory` for the rest. |

## What a home directory brings with it

- **It may hang.** The log's thread writes a note before it acts, and must never wait for NFS. So it still writes beside the socket, and a thread copies the note to the home. A successor reads the near one if that is there.
  Each note has its own thread, so that none waits for another's `fsync`. A power cut in the moment between the two writes is like a wiped disk.
- **It is shared.** A file is named for the node's address, and for a loopback address also for the host. Several nodes on one host have different ports.
- **It must not fill.** The secret's mark is in the file and not in its name, so jobs that each make a secret use the same three files for an address.
  A node on port 0 has no successor after a reboot, and nor has one that ends with its launcher. Those write nothing there, so `moorings run`, `up` and `LocalCluster` leave nothing behind, and a thousand of their nodes don't touch the file server.
- **It may be read-only.** The node warns once, names the flag, and is as safe as it was before.

A launcher's nodes have only the near notes. Against systemd's cleaner, each node holds a shared `flock` on its socket's folder ([5023](../bugs/5023-a-cleaner-takes-a-running-clusters-files.md)).

## Cost

A node that is started by hand has three more threads, which sleep. [Bug 3971](../bugs/3971-a-host-lent-under-the-same-secret.md) no longer needs the same socket, and a reboot no longer clears it. Its remedy, which the node's log gives, is the same.
