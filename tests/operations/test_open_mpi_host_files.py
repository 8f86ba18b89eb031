"""`--hostfile` dials the hosts and ports that Open MPI's own `mpirun` does with that file."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from support import MOORINGS, WrongAnswer, demand
from support.toolchain import need

COMMENTED = "// flood slots=2\nebb slots=2\n"
WITH_A_PORT = "ebb slots=2 port=2222\n"
PLAIN = "# flood slots=2\nebb slots=2\n"


def dialled(text, by_moorings):
    """The host and port of each `ssh`, which here connects to nothing."""
    with tempfile.TemporaryDirectory() as folder:
        ssh, asked, hosts = (Path(folder, name) for name in ("ssh", "asked", "hosts"))
        ssh.write_text(f'#!/bin/sh\necho "$@" >>{asked}\nsleep 1\nexit 255\n')
        ssh.chmod(0o755)
        asked.touch()
        hosts.write_text(text)
        ours = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
        ours |= dict.fromkeys(["OMPI_MCA_plm_rsh_agent", "PRTE_MCA_plm_ssh_agent"], str(ssh))
        ours |= dict.fromkeys(["OMPI_ALLOW_RUN_AS_ROOT", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"], "1")
        ours |= dict.fromkeys(["OMPI_MCA_if_base_do_not_resolve", "PRTE_MCA_do_not_resolve"], "1")
        program = [MOORINGS, "run", "--interface=lo"] if by_moorings else ["mpirun"]
        words = [*program, "--hostfile", hosts, "true"]
        subprocess.run(words, env=ours, stdin=subprocess.DEVNULL, capture_output=True, timeout=60)
        calls = [line.split() for line in asked.read_text().splitlines()]
    return {(host, "2222" in call) for call in calls for host in ("ebb", "flood") if host in call}


def scene(text):
    expected, got = dialled(text, by_moorings=False), dialled(text, by_moorings=True)
    assert expected == {("ebb", "port" in text)}
    return None if got == expected else f"with {text!r}, it dials {got} and mpirun {expected}"


def test_a_host_in_one_of_open_mpis_comments_gets_no_node():
    need("mpirun")
    wrong = scene(COMMENTED)
    demand(not wrong, wrong)


@pytest.mark.xfail(reason="bug 4042", strict=True, raises=WrongAnswer)
def test_a_hosts_ssh_port_is_heeded():
    need("mpirun")
    wrong = scene(WITH_A_PORT)
    demand(not wrong, wrong)
