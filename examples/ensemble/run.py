"""Runs the ensemble on three hosts on this machine, and checks it against a serial run."""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import ocean

import moorings

HERE = Path(__file__).parent
HOSTS = 3
PYTHON_MEMBERS, FORTRAN_MEMBERS = 2, 4


@contextlib.contextmanager
def assimilator(node, *flags):
    words = [sys.executable, str(HERE / "assimilator.py"), *flags]
    env = os.environ | {"MOORINGS_NODE": node.address}
    with subprocess.Popen(words, env=env, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        try:
            yield process.stdout.readline().strip()
        finally:
            process.kill()


def run_members(nodes, fortran_member, assimilator_ids):
    with tempfile.NamedTemporaryFile(suffix=".npy") as result:
        # `-m mpi4py` ends the whole job when one rank raises.
        python = [sys.executable, "-m", "mpi4py", HERE / "member.py", result.name, *assimilator_ids]
        members = [python] * PYTHON_MEMBERS + [[fortran_member]] * FORTRAN_MEMBERS
        words = []
        for rank, member in enumerate(members):
            setting = f"MOORINGS_NODE={nodes[rank % HOSTS].address}"
            words += [":", "-n", "1", "env", setting, *member]
        subprocess.run(["mpirun", "--oversubscribe", *words[1:]], check=True)
        return np.load(result.name)


def await_empty(node):
    with moorings.connect(node.address) as worker:
        deadline = time.monotonic() + 15
        while values := worker.stats()["values"]:
            if time.monotonic() > deadline:
                sys.exit(f"{values} values were never freed")
            time.sleep(0.1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("member", type=os.path.abspath, help="the program built from member.f90")
    # Gains a show of recovery; there is nothing to measure. Off, so that the plain run comes first.
    # Turn it on to see a worker replaced. See journal/decisions/choosing-a-message.md.
    parser.add_argument("--kill", action="store_true", help="kill an assimilator in cycle 2")
    options = parser.parse_args()
    with moorings.LocalCluster(HOSTS) as cluster, contextlib.ExitStack() as stack:
        first, *others = cluster.nodes
        flags = ["--killed-in=2"] if options.kill else []
        ids = [stack.enter_context(assimilator(first, *flags))]
        ids += [stack.enter_context(assimilator(node)) for node in others]
        states = run_members(cluster.nodes, options.member, ids)
        expected = ocean.run_serially(PYTHON_MEMBERS + FORTRAN_MEMBERS)
        # Fortran's sine and its order of additions may differ from NumPy's in the last bit.
        np.testing.assert_allclose(states, expected, rtol=0, atol=1e-11)
        difference = np.abs(states - expected).max()
        print(f"the ensemble matches the serial run to {difference:.0e} degrees")
        await_empty(first)
        print("every value has been freed")


if __name__ == "__main__":
    main()
