"""`moorings run` with a list of hosts, under each version of Open MPI."""

import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import moorings
from moorings.run.host_lists import host_names, text_of
from support import MOORINGS, ROOT, WrongAnswer, command, demand, leave_out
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
        (["a:4:ifhn=a-ib", "b:ppn=4", "c:"], "a b c"),
        (["localhost", "a", "127.0.0.1", socket.gethostname()], f"{socket.gethostname()} a"),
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
        # As LSF's `bjobs` and Torque's `-l nodes=` have them.
        (b"c1:c2:c3", "'c1:c2:c3'"),
        (b"c1:ppn=4+c2:ppn=4", "'c1:ppn=4.c2'"),
        (b"c1:4:c2:4", "'c1:4:c2'"),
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


@isolated
def test_a_hosts_short_and_long_names_count_once(tmp_path):
    (tmp_path / "hosts").write_text("10.9.0.1 c1 c1.site\n10.9.0.2 c2\n10.9.0.3 c2.elsewhere\n")
    shell(f"mount --bind {tmp_path}/hosts /etc/hosts")
    assert host_names(["c1,c1.site,c2,c2.elsewhere"]) == ["c1.site", "c2", "c2.elsewhere"]


def test_a_time_limit_for_the_jobs_own_runs_is_not_for_its_nodes(monkeypatch):
    need("mpirun")
    for name, value in (MPI_SETTINGS | {"MPIEXEC_TIMEOUT": "1"}).items():
        monkeypatch.setenv(name, value)
    model = "import os, time, moorings; time.sleep(3); moorings.connect().publish('day', 1)\n"
    model += "print(os.environ['MPIEXEC_TIMEOUT'])"
    words = ["--host-list=localhost", "--interface=lo", "--memory=64MiB", "--"]
    assert command("run", *words, sys.executable, "-c", model).stdout == "1\n"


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


# A list of cores in a host file is no list of hosts.


def read_files_with_bindings(control=False):
    # Grid Engine's file, and MPICH's.
    for line in "{0} 2 all.q@{0} 0,0:0,1\n", "{0}:2 binding=user:0,2\n":
        line = line.rpartition(" ")[0] + "\n" if control else line
        with tempfile.TemporaryDirectory() as folder:
            mpirun, asked, hosts = (Path(folder, name) for name in ("mpirun", "asked", "hosts"))
            mpirun.write_text(f'#!/bin/sh\n[ "$1" = --version ] || echo "$2" >{asked}\nexit 1\n')
            mpirun.chmod(0o755)
            hosts.write_text(line.format("ebb") + line.format("flood"))
            options = f"--hostfile={hosts}", f"--launcher={mpirun}", "--interface=lo"
            subprocess.run([MOORINGS, "run", *options, "true"], capture_output=True, timeout=60)
            if (started := asked.read_text().strip()) != "ebb,flood":
                return f"{hosts.read_text()!r} starts nodes on {started!r}"
    return None


def test_the_cores_in_a_host_file_are_not_taken_for_hosts():
    wrong = read_files_with_bindings()
    demand(not wrong, wrong)


# Hosts with counts on one line are all read or refused.


def read_hosts_with_counts(control=False):
    for entries in ["ebb slots=2", "flood slots=2"], ["ebb 4", "flood 4"]:
        hosts = ("," if control else " ").join(entries)
        with tempfile.TemporaryDirectory() as folder:
            mpirun, asked = Path(folder, "mpirun"), Path(folder, "asked")
            mpirun.write_text(f'#!/bin/sh\n[ "$1" = --version ] || echo "$2" >{asked}\nexit 1\n')
            mpirun.chmod(0o755)
            words = [
                MOORINGS,
                "run",
                f"--host-list={hosts}",
                f"--launcher={mpirun}",
                "--interface=lo",
                "true",
            ]
            done = subprocess.run(words, capture_output=True, text=True, timeout=60)
            if not asked.exists():
                assert "host" in done.stderr, done.stderr
            elif (started := asked.read_text().strip()) != "ebb,flood":
                return f"{hosts!r} starts nodes on {started!r}"
    return None


def test_hosts_with_counts_on_one_line_are_all_read_or_refused():

    wrong = read_hosts_with_counts()
    demand(not wrong, wrong)


# `--hostfile` dials the hosts and ports that Open MPI's own `mpirun` does with that file.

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


def compare_dials(text):
    expected, got = dialled(text, by_moorings=False), dialled(text, by_moorings=True)
    assert expected == {("ebb", "port" in text)}
    return None if got == expected else f"with {text!r}, it dials {got} and mpirun {expected}"


def test_a_host_in_one_of_open_mpis_comments_gets_no_node():
    need("mpirun")
    wrong = compare_dials(COMMENTED)
    demand(not wrong, wrong)


@pytest.mark.xfail(reason="bug 4042", strict=True, raises=WrongAnswer)
def test_a_hosts_ssh_port_is_heeded():
    need("mpirun")
    wrong = compare_dials(WITH_A_PORT)
    demand(not wrong, wrong)


# A local job's script can give mpirun a list of variables.


def run_with_a_list_of_variables(control=False):
    listed = "" if control else "--mca mca_base_env_list TIDE"
    variables = {
        "TIDE": "ebb",
        "OMPI_ALLOW_RUN_AS_ROOT": "1",
        "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    }
    with tempfile.TemporaryDirectory() as folder:
        (job := Path(folder, "job")).write_text(
            f"mpirun --bind-to none {listed} -n 1 printenv TIDE"
        )
        words = [MOORINGS, "run", "--hosts=2", "--memory=32MiB", "sh", job]
        done = subprocess.run(
            words, env=os.environ | variables, capture_output=True, text=True, timeout=60
        )
    if "mixing these two methods" in done.stderr:
        return "mpirun refuses to start"
    assert done.stdout == "ebb\n", done.stderr
    return None


def test_a_local_jobs_script_can_give_mpirun_a_list_of_variables():
    need("mpirun")
    wrong = run_with_a_list_of_variables()
    demand(not wrong, wrong)
