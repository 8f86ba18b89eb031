"""A real Slurm of three hosts. It needs root, and namespaces that end with it."""

import os
import subprocess
import time

from support import eventually
from support.network import SWITCH, add_host, make_switch, shell

HOSTS = ["c1", "c2", "c3"]
CONFIGURATION = {
    "ClusterName": "harbour",
    "SlurmctldHost": "login",
    "SlurmUser": "root",
    "StateSaveLocation": "/run/slurm",
    "SlurmctldPidFile": "/run/slurm/pid",
    "SlurmdSpoolDir": "/run/local",
    "SlurmdPidFile": "/run/local/pid",
    # Processors, memory and GPUs are counted, and nothing confines a job to them.
    "SelectType": "select/cons_tres",
    "SelectTypeParameters": "CR_Core_Memory",
    "GresTypes": "gpu",
    "DefMemPerCPU": 300,
    "ProctrackType": "proctrack/linuxproc",
    "TaskPlugin": "task/none",
    "MpiDefault": "none",
    "SlurmdParameters": "config_overrides",
    # So that no job waits for the scheduler's next round.
    "SchedulerParameters": "batch_sched_delay=0,sched_min_interval=0,bf_interval=1",
    "ReturnToService": 2,
    "NodeName": "c[1-3] Sockets=1 CoresPerSocket=4 ThreadsPerCore=1 RealMemory=8000 Gres=gpu:2",
    "PartitionName": "all Nodes=ALL Default=YES",
}


class Slurm:
    """Each host has a name, an address and a /run/local of its own."""

    def __init__(self, folder):
        self.folder, self.jobs = folder, 0
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.environ["SLURM_CONF"] = str(folder / "slurm.conf")
        make_switch()
        hosts = dict(zip(HOSTS, map(add_host, range(len(HOSTS))), strict=True))
        names = {"localhost": "127.0.0.1", "login": SWITCH} | {n: h[0] for n, h in hosts.items()}
        version = int(output("slurmd", "-V").split()[-1].partition(".")[0])
        cgroups = "disabled" if version >= 24 else "cgroup/v1"
        for name, lines in {
            "hosts": [f"{address} {name}" for name, address in names.items()],
            "slurm.conf": [f"{key}={value}" for key, value in CONFIGURATION.items()],
            "gres.conf": [f"Name=gpu File=/dev/{device}" for device in ("full", "zero")],
            "cgroup.conf": [f"CgroupPlugin={cgroups}"] if version > 20 else [],
        }.items():
            (folder / name).write_text("\n".join([*lines, ""]))
        shell(f"""
            cd {folder}
            hostname login
            mount --bind hosts /etc/hosts
            mount -t tmpfs none /sys/fs/cgroup
            mkdir /run/munge /run/slurm /run/local
            mungekey --keyfile=/run/munge/key
            munged --force --key-file=/run/munge/key --seed-file=/run/munge/seed \\
                --log-file={folder}/munge.log
            slurmctld -D >login.log 2>&1 &
        """)
        for name, (_, (*_, network)) in hosts.items():
            shell(f"""
                nsenter --net=/run/netns/{network} unshare --mount --uts sh -ec \\
                    'hostname {name}; mount -t tmpfs none /run/local; exec slurmd -D' \\
                    >{folder}/{name}.log 2>&1 &
            """)
        idle = "sinfo", "--noheader", "--states=idle", "--format=%D"
        eventually(lambda: output(*idle) == str(len(HOSTS)), 60, self.logs)

    def logs(self):
        return "".join(log.read_text()[-1000:] for log in self.folder.glob("*.log"))

    def batch(self, options, script, code=0):
        """Runs a job, and gives its output. Unlike `sbatch --wait`, it sees the end at once."""
        # So that every job gets the first hosts.
        eventually(lambda: not output("squeue", "--noheader"), 60)
        self.jobs += 1
        job = self.folder / f"job-{self.jobs}"
        job.mkdir()
        (job / "script").write_text(f"#!/bin/sh\n(\nset -e\n{script}\n)\necho $? >code\n")
        words = ["sbatch", "--parsable", f"--output={job}/output", *options.split(), "script"]
        number = subprocess.check_output(words, cwd=job, text=True).strip()
        deadline, ended = time.monotonic() + 90, job / "code"
        while not (ended.exists() and ended.read_text()) and time.monotonic() < deadline:
            time.sleep(0.05)
        said = (job / "output").read_text()
        if not ended.exists():
            output("scancel", number)
        assert ended.exists() and int(ended.read_text()) == code, said
        return said


def output(*words):
    return subprocess.run(words, capture_output=True, text=True).stdout.strip()
