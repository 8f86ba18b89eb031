---
topic: Languages and tools
summary: "What a job's settings did to the nodes' step, and how a rank finds its node."
---

# Launching at real sites

Situations that users of other stores have reported were tried on Moorings. With a real Slurm, `moorings run` exited with 125 in ordinary
jobs that ask for GPUs, and gave a heterogeneous job nodes on only its first part. With Open MPI 5, ranks on other hosts never learned of their node.
The tests had used a script in place of `srun`, which agreed with whatever we believed. They now start Debian's Slurm: 16 jobs in about 20 s, beside the other tests. They also pass on 24.11.5.

## The nodes' step

`srun` reads nearly every option from a variable too, and `sbatch` sets those for the job's own steps. Leaving out seven of them mended the jobs that
had been seen to fail, but each release adds more. So the nodes' `srun` keeps a short list of `SLURM_*` variables, and loses the rest.

The first guess was that `SLURM_JOB_ID` and `SLURM_CONF` suffice. They do in a plain job. In a heterogeneous one, `srun` then tries to divide the
first part among the groups, so it needs `SLURM_HET_SIZE` and each part's id too. `--het-group=0,1 --ntasks-per-node=1` was no good either: the
job's own task counts won, and one host got two tasks. Each part now has its own options, in one `srun`.

## Slurm before 22.05

On 20.11.4 the documented job hung, so such a Slurm was refused, in the belief that the nodes' step took the job's memory. That was wrong. There, two steps share processors only if
both have `--overlap`. Neither `--overcommit` nor `--oversubscribe` on the nodes' step helped, and `SLURM_OVERLAP=1` for the job's own steps did. So `moorings run` sets that, and says so.
Only a Slurm with no `--overlap` is refused. On 20.11.4, 15 of the 17 jobs of the tests pass. The other two expect 22.05: its spread of five tasks, and no such variable. 21.08 has not been tried.

## The job's memory

| Source | Verdict |
|---|---|
| `SLURM_MEM_PER_NODE`, `_PER_CPU`, `_PER_GPU` | They say what was asked for. With `--mem=0` none is set, and a share by GPU needs each host's count. |
| **`scontrol --details show job`** | Chosen. It has each host's share, such as 800 and 200 MiB for five tasks of 200. It is one call for each part, from the launcher. |

`--memory` above a cgroup's limit is refused, since the alternative is a process that the kernel kills, and a `LocalCluster`'s log is seldom read. Above
Slurm's share with no cgroup, it only warns: such a site may enforce nothing, and jobs there commonly run with a default share that nobody chose.

## Getting `MOORINGS_NODE` to the ranks

What a rank on another host got, by how we asked and what the user's `mpirun` had:

| Our way | Open MPI | nothing | `-x` | `--mca mca_base_env_list` |
|---|---|---|---|---|
| A file of `-x` lines, as before | 4.1.4 | yes | yes | `mpirun` refuses |
| | 5.0.11 | no | no | no |
| `OMPI_MCA_mca_base_env_list` | 4.1.4 | yes | `mpirun` refuses | no |
| | 5.0.11 | yes | yes | no |
| `PMIX_MCA_pmdl_ompi_include_envars` | 4.1.4 | no | no | no |
| | 5.0.11 | yes | yes | yes |
| A variable that begins with `OMPI_` | both | yes | yes | yes |

Only the last always works, and `srun` does the same for `SLURM_`, even with `--export=NONE`. So the client also reads `OMPI_MOORINGS_NODE` and
`SLURM_MOORINGS_NODE`, and the job's secret travels under the first prefix in place of `-x`. That alone would have been the simplest design. But the manual has promised
`MOORINGS_NODE` itself, so the launcher still asks for it: by PMIx for version 5, and for 4 by the user's list if there is one, or else the file.
A list that the launcher can't see still makes version 4 refuse, with its own clear message.

## Messages of over 2 GiB

Before MPI 4 a count is an `int`. Sending in pieces would change the calls that Fortran ranks match, and a body that large is what `put` is for. So it is refused,
and its ticket is cancelled. A `gather` overflows by the sum of its parts, which only the root sees, too late. A limit for each part, of 2 GiB divided by the ranks,
would have refused one part of 3 MB among 1,000 ranks. So the ranks first add up their sizes. That extra `Allreduce` was not measured.

## The reserve before Linux 5.14

The error from `MADV_POPULATE_READ` was ignored, on the grounds that the faults would be taken later. That suits a put, but not a reserve or a warm page, whose whole
purpose is to take them now. On that error, one byte of each page is read. It was tested under a seccomp filter that gives the old kernel's answer, and not on such a kernel.
