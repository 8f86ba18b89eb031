"""Running one system's script in a process of its own. This needs only the standard library."""

import json
import os
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
HOSTS = 8
ADIOS2_PYTHON = ROOT / ".tools/adios2/bin/python"
CONGESTION_CONTROL = Path("/proc/sys/net/ipv4/tcp_congestion_control")
# Neither Ray nor MPI can be told which to use, but a network namespace has its own default.
WITH_RENO = ["unshare", "--map-root-user", "--net", "sh", "-c"]
WITH_RENO += [f'ip link set lo up && echo reno > {CONGESTION_CONTROL} && exec "$@"', "sh"]
# Open MPI would use shared memory on one machine. The namespace makes everyone root.
OVER_TCP = "mpirun -n 2 --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1".split()
OVER_TCP += "--mca btl self,tcp --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo".split()


def last_line_of(command: list, work: dict) -> dict:
    """Runs one system's script, which takes its work and gives its result as JSON."""
    # Every side uses the benchmark's own data, check and percentiles.
    paths = os.pathsep.join(map(str, [HERE, ROOT / "bench/workloads/moorings_bench"]))
    environment = os.environ | {"PYTHONPATH": paths, "OPENBLAS_NUM_THREADS": "1"}
    words = [*command, json.dumps(work)]
    done = subprocess.run(words, env=environment, capture_output=True, errors="replace")
    if done.returncode:
        sys.exit(f"{command[-1].name} failed on {work}:\n{done.stderr[-4000:]}")
    return json.loads(done.stdout.splitlines()[-1])


def network() -> tuple[list[str], str]:
    """What to put before each command, and what the connections will then be like."""
    if shutil.which("unshare") and subprocess.run([*WITH_RENO, "true"]).returncode == 0:
        return WITH_RENO, "All use loopback TCP with Reno."
    default = CONGESTION_CONTROL.read_text().strip()
    exception = ", but Moorings with Cubic or Reno" if default.startswith("bbr") else ""
    return [], f"All use loopback TCP with {default}{exception}."


def run_pair(prefix: list[str], python: Path | str, system: str, **work: int) -> tuple[dict, dict]:
    """The whole `Work` of pair.py, with fresh data, and the waits of each kind."""
    work = {"seed": secrets.randbits(32), "hosts": HOSTS, "consumer_host": HOSTS // 2} | work
    launcher = OVER_TCP if system == "mpi" else []
    return work, last_line_of([*prefix, *launcher, python, HERE / f"pair_{system}.py"], work)
