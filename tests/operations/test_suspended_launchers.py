"""A suspension that reaches a launcher reaches its nodes, so they expel nobody for it."""

import os
import signal
import subprocess
import time

import psutil
import pytest

from support import eventually, is_gone

from .test_run import descendants, launched, python
from .test_run import hosts as hosts

EXPEL_AFTER = 3
MODEL = """
    import moorings
    handle = moorings.connect().put(bytes(1 << 20))
    print(flush=True)
    input()
    print(len(handle.fetch(timeout=20)))
"""
WITH_ITS_OWN_CLUSTER = f"""
    import moorings
    with moorings.LocalCluster(2, memory="64MiB", expel_after={EXPEL_AFTER}) as cluster:
        handle = moorings.connect(cluster.nodes[0].address).put(bytes(1 << 20))
        print(flush=True)
        input()
        print(len(handle.fetch(timeout=20)))
"""
OPTIONS = "--memory=64MiB", f"--expel-after={EXPEL_AFTER}"


def is_stopped(process):
    return process.status() == psutil.STATUS_STOPPED


def outlasts_a_suspension(launcher, send, number):
    assert launcher.stdout.readline()
    send(launcher.pid, number)
    eventually(lambda: is_stopped(psutil.Process(launcher.pid)))
    time.sleep(EXPEL_AFTER + 2)
    send(launcher.pid, signal.SIGCONT)
    output, errors = launcher.communicate("\n", timeout=60)
    assert (launcher.returncode, output) == (0, f"{1 << 20}\n"), errors


@pytest.mark.parametrize(
    "send, number",
    [(os.killpg, signal.SIGTSTP), (os.kill, signal.SIGTSTP), (os.killpg, signal.SIGSTOP)],
    ids=["Ctrl-Z", "LSF", "Grid Engine"],
)
def test_a_job_on_one_machine_goes_on(send, number):
    with launched("--hosts=2", *OPTIONS, *python(MODEL), process_group=0) as launcher:
        outlasts_a_suspension(launcher, send, number)


def test_a_job_on_several_hosts_goes_on(hosts):
    # The last of the hosts is this one.
    where = ["--host-list", "ahoy,belay,localhost", *hosts[2:]]
    with launched(*where, *OPTIONS, *python(MODEL), process_group=0) as launcher:
        outlasts_a_suspension(launcher, os.killpg, signal.SIGTSTP)


def test_a_program_with_its_own_cluster_goes_on():
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(python(WITH_ITS_OWN_CLUSTER), process_group=0, **pipes) as program:
        try:
            outlasts_a_suspension(program, os.killpg, signal.SIGTSTP)
        finally:
            program.kill()


@pytest.mark.parametrize("where", ["one machine", "several hosts"])
def test_a_launcher_that_is_killed_while_suspended_leaves_no_node(request, where):
    words = ["--hosts=1"]
    if where == "several hosts":
        words = ["--host-list", "localhost", *request.getfixturevalue("hosts")[2:]]
    with launched(*words, *OPTIONS, *python(MODEL), process_group=0) as launcher:
        assert launcher.stdout.readline()
        started = descendants(launcher)
        (node,) = (it for it in started if "--memory=64MiB" in it.cmdline())
        os.killpg(launcher.pid, signal.SIGTSTP)
        eventually(lambda: is_stopped(node))
        os.killpg(launcher.pid, signal.SIGKILL)
        eventually(lambda: all(is_gone(process.pid) for process in started), 30)
