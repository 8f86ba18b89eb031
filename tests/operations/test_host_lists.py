"""`moorings run` with a list of hosts, under each version of Open MPI."""

import os
import sys
from pathlib import Path

import pytest

import moorings
from moorings.run.host_lists import host_names, text_of
from support import ROOT, command, leave_out
from support.network import SWITCH, add_host, isolated, shell
from support.toolchain import MPI_SETTINGS, PROGRAMS, need

OPEN_MPI_5 = ROOT / ".tools" / "open-mpi-5" / "bin"
# Like ssh, it passes no variables on.
SSH = """#!/bin/sh
while [ "${1#-}" != "$1" ]; do shift; done
exec env -i PATH="$PATH" HOME="$HOME" TMPDIR=/run/own nsenter --net=/run/netns/$1 \\
    unshare --mount --uts sh -c 'hostname $0 && mount --bind /run/$0 /run/own && eval "$*"' "$@"
"""
# The job's variables, its mpirun's options, and the versions that then set MOORINGS_NODE itself.
WAYS_TO_PASS_ON = {
    "-x": ({}, ["-x", "TIDE"], [4, 5]),
    "a list in the environment": ({"OMPI_MCA_mca_base_env_list": "TIDE"}, [], [4, 5]),
    "a list in the command": ({}, ["--mca", "mca_base_env_list", "TIDE"], [5]),
}


@pytest.mark.parametrize(
    "lines, names",
    [
        (["c[1-2]"], "c1 c2"),
        (["c[08-10,20]-ib,login, gpu[7]"], "c08-ib c09-ib c10-ib c20-ib login gpu7"),
        (["r[1-2]n[1,3]"], "r1n1 r1n3 r2n1 r2n3"),
        (["c[1-2] slots=4  # c3, c4", "", "c2:4", "a", "a"], "c1 c2 a"),
        (["a b:2\tc[1-2]", "d slots = 4 max_slots=8", "e 4 all.q@e UNDEFINED"], "a b c1 c2 d e"),
        (["a slots=2,10.0.0.2:4,3com", "b:2 binding=user:0+1,2-3,c"], "a 10.0.0.2 3com b c"),
        (["u@a c[1,2,3]"], "u@a c1 c2 c3"),
        (["a slots=1,10-0-0-2", "b binding=user:0,1-2,10-0-0-3"], "a 10-0-0-2 b 10-0-0-3"),
        (["10.0.0.1 10.0.0.2"], "10.0.0.1 10.0.0.2"),
        (["a // b", "/* c", "d # */ e slots=2", "# /*", "f"], "a e f"),
        # LSF's file of affinities, and its LSB_MCPU_HOSTS.
        (["c1 0,1,2,3", "c1 4,5 0,1 2", "c2 4-7 1 1"], "c1 c2"),
        (["c1 4 c2 4"], "c1 c2"),
        (["rank 0=a slot=1:0-2", "rank 1=b slot=0:0,1", "rank 2=a slot=1-2"], "a b"),
        # PBS's and Torque's exec_host, Slurm's host file, and Intel's.
        (["a/0*4+b.ocean.org/1", "c/0-3+d/0"], "a b.ocean.org c d"),
        (["a*4,b", "c[1-2]*2"], "a b c1 c2"),
        (["a:2:eth0", "b : 2", "c:2 ifhn=c-ib"], "a b c"),
        (["a", "A"], "A"),
    ],
)
def test_a_list_gives_each_host_once(lines, names):
    assert host_names(lines) == names.split()


@pytest.mark.parametrize("text", ["", "c[1-", "c[2-1]", "c[a-b]", "c[]", "c[1-99999999999]"])
def test_a_list_that_cannot_be_read_is_refused(text):
    with pytest.raises(moorings.Refused, match="hosts"):
        host_names([text])


@pytest.mark.parametrize(
    "file, cause",
    [
        (b"2001:db8::1 slots=2", "IPv6"),
        (b"[::1]:4", "IPv6"),
        ("c1\r\nc2\r\n".encode("utf-16"), "UTF-16"),
        (b"c1;c2", "'c1;c2'"),
        (b"c1\n^c2", r"'\^c2'"),
        (b"+n0", r"'\+n0'"),
        (b"c1\n4\n", "'4'"),
        (b"c1 4.0", "'4.0'"),
        (b"-oProxy", "'-oProxy'"),
    ],
)
def test_what_is_no_host_is_refused_with_its_cause(file, cause):
    with pytest.raises(moorings.Refused, match=cause):
        host_names(text_of(file).splitlines())


CORES_OF_NODE = """
import os, socket
with socket.socket(socket.AF_UNIX) as node:
    node.connect(os.environ["MOORINGS_NODE"])
    print(sorted(os.sched_getaffinity(node.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED))))
"""


def test_the_binding_of_a_jobs_ranks_is_not_for_its_nodes(monkeypatch):
    if not (hydra := ROOT / ".tools" / "mpich" / "bin" / "mpiexec.hydra").exists():
        leave_out("needs MPICH, which `make test` installs with micromamba")
    monkeypatch.setenv("HYDRA_BINDING", "core")
    words = ["--host-list=localhost", f"--launcher={hydra}", "--interface=lo", "--memory=64MiB"]
    said = command("run", *words, "--", sys.executable, "-c", CORES_OF_NODE).stdout
    assert said == f"{sorted(os.sched_getaffinity(0))}\n"


@pytest.mark.parametrize("way", WAYS_TO_PASS_ON)
@pytest.mark.parametrize("version", [4, 5])
def test_ranks_find_their_node_beside_the_jobs_own_variables(tmp_path, monkeypatch, version, way):
    need("mpirun")
    if version == 5:
        if not OPEN_MPI_5.exists():
            leave_out("needs Open MPI 5, which `make test` installs with micromamba")
        monkeypatch.setenv("PATH", f"{OPEN_MPI_5}:{os.environ['PATH']}")
    run_ranks(tmp_path=tmp_path, version=version, way=way)


@isolated
def run_ranks(tmp_path, version, way):
    variables, options, versions = WAYS_TO_PASS_ON[way]
    add_host(1), add_host(2)
    shell("mkdir /run/own /run/h1 /run/h2; ip link set switch down name eth0; ip link set eth0 up")
    (ssh := Path("/run/ssh")).write_text(SSH)
    ssh.chmod(0o755)
    # As an editor on Windows saves it.
    Path("/run/hosts").write_bytes(b"\xef\xbb\xbfh[1-2] slots=1\r\n")
    os.environ |= MPI_SETTINGS | variables | {"HOME": "/run", "TIDE": "high"}
    os.environ |= dict.fromkeys(["OMPI_MCA_plm_rsh_agent", "PRTE_MCA_plm_ssh_agent"], str(ssh))
    os.environ |= {"OMPI_MCA_oob_tcp_if_include": f"{SWITCH}/24"}
    os.environ |= {"OMPI_MCA_if_base_do_not_resolve": "1"}
    words = ["--hostfile=~/hosts", "--directory=~/own", "--interface=eth0", "--memory=64MiB"]
    options = ["--host", "h1,h2", "--map-by", "node", *options]
    ranks = ["mpirun", *options, sys.executable, PROGRAMS / "rank_and_node.py"]
    said = command("run", *words, "--", *ranks).stdout
    for host in "h1", "h2":
        assert f"{host} sees 2 nodes, told {version in versions} with high" in said
