---
topic: Languages and tools
summary: "Where a batch job's registry lives."
---

# Launching a job's cluster

`moorings run` must give a batch job nodes, a secret and a registry, with no root and nothing set up
beforehand. The registry was the hard part.

## Where the registry lives

| Option | Verdict |
|---|---|
| A directory on the shared filesystem | The first plan. But NFS's default caching gives stale reads, which would be wrong answers and not just slow ones, and we can't test each site's filesystem. |
| Start an etcd | The user would have to install it, and it needs certificates of its own to keep other users out. |
| **The launcher's memory** | Chosen. The job ends with that host anyway, so nothing new can fail. |

The first two were ruled out on paper and not built. Each host runs a small deputy, which calls the
launcher once. That one connection proves the secret, carries the node's registry calls, and by
closing tells the deputy to stop its node and remove its directory. So the node needs only a third
backend of about 60 lines, over a Unix socket, and a killed launcher leaves nothing.
(Since [TLS](tls.md), a deputy whose connection closes calls again, and stops once it has been refused for 5 s.)

With 60 deputies on one busy machine (a shell loop in place of `srun`, one run), the command began
2.2 s after the launcher. The idle cluster cost the launcher 2% of a core, and a deputy has 19 MB.

## Getting `MOORINGS_NODE` to every host

The socket has the same path everywhere, so the variable has one value. Slurm and MPICH pass on the
whole environment. Open MPI does not, and its `mca_base_env_list` is documented not to mix with a
user's own `-x`, so we name a file of `-x` lines instead. At first the launcher wrote that file in the
job's directory. A test showed that a killed launcher then left it behind on a host with no deputy.
It now ships in the package. [Later](real-sites.md), that proved not to be enough.

A Debian host resolves its own name to 127.0.1.1, so the deputy beside the launcher would offer an
address that nobody can reach. It is told instead the address at which the others reached the launcher.

## Tried for real

Slurm 22.05.8 with munge: a controller and three `slurmd`s, each with its own network namespace,
host name, `/tmp` and that Debian `/etc/hosts`. The jobs ran as `nobody`. The workload was 12 ranks
that each pass 20 new arrays of 1 MB to another and check what they get. One run each:

| Case | Result |
|---|---|
| `sbatch`, `moorings run -- srun`, every processor taken by the job's tasks | Right, in 1.2 s. `moorings run -- true` takes 0.43 s. |
| The same with Open MPI's `mpirun` inside | Right. |
| `salloc` from a host outside the allocation, with all memory asked for | Right, with a note that this host has no node. |
| `sbatch --export=NONE` (3 ranks) | Right. |
| `exit 9` | 9. |
| `scancel -s USR1` | The handler could still put and fetch. |
| `scancel` | Nothing left on any host. The handler got `Expelled`, since Slurm signals the nodes too. |
| One deputy killed with `SIGKILL` | Its node left, the others carried on, and six of six values were right. Its directory stayed. |
| `srun moorings run` | Refused, with advice. |

On the same hosts without Slurm, and as root, `--hostfile` under Open MPI (2.2 s) and `--host-list`
under MPICH 4.0.2 (1.1 s) were right too, with `nsenter` in place of ssh.

`tests/launching/test_run.py` keeps the Open MPI case, on three hosts made of user namespaces. Slurm is not in
the tests, because it needs root and three daemons. Not tried: separate machines, Slurm's cgroup
plugins (so neither its memory limits nor its confining of processors), later Slurms, Open MPI 5 and PBS.
