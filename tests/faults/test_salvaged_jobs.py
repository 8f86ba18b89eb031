"""A job whose log is lost or in doubt at its end is salvaged, and its user chooses what follows."""

import contextlib
import glob
import os
import re
import shutil
import subprocess

import psutil
import pytest

import moorings
from operations.test_run import hosts as hosts
from operations.test_run import launched, python
from support import MB, MOORINGS, arbiter_of, eventually
from support.faults import paused

from .test_dead_arbiters import load
from .test_dead_arbiters import where as where

pytestmark = pytest.mark.slow

REMOTE = "ahoy", "belay"
NEXT_DAY = """
    import moorings, numpy
    with moorings.connect() as worker:
        day = worker.lookup("ocean")[0] + 1 if worker.published("ocean") else 1
        for name in ("ocean", "ice"):
            worker.publish(name, (day, worker.put(numpy.full(1 << 15, day))))
    print(day, flush=True)
    input()
"""


def of_day(day):
    return dict.fromkeys(("ocean", "ice"), (day, {day}))


def next_job(folder):
    words = [MOORINGS, "run", "--hosts=2", "--memory=64MiB", f"--checkpoint={folder}"]
    words += python(NEXT_DAY)
    return subprocess.run(words, input="\n", text=True, capture_output=True, timeout=120)


def socket_of(node):
    return re.search(r"/\S+\.sock", " ".join(node.info["cmdline"][1:]))[0]


@contextlib.contextmanager
def second_job(where, folder, is_own_host=False):
    """Gives it once it has published, and one of its nodes."""
    assert next_job(folder).stdout == "1\n"
    (options, sockets), memory = where, f"--memory={64 * MB + os.getpid()}"
    words = *options, memory, f"--checkpoint={folder}", *python(NEXT_DAY)
    with launched(*words) as job:
        assert job.stdout.readline() == "2\n", job.stderr.read()
        everyone = psutil.process_iter(["cmdline", "environ"])
        nodes = [it for it in everyone if {"node", memory} <= set(it.info["cmdline"] or ())]
        if sockets:
            remote = [it for it in nodes if it.info["environ"].get("TMPDIR", "").endswith(REMOTE)]
            (own,) = set(nodes) - set(remote)
            nodes = [own, *remote]
        else:
            nodes.sort(key=socket_of)
        # Or a salvage could rightly lack the last name.
        for address in glob.glob(str(sockets[0])) if sockets else map(socket_of, nodes):
            with moorings.connect(address) as worker:
                assert worker.lookup("ice")[0] == 2
        node = nodes[0 if is_own_host else 1]
        try:
            yield job, node
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                node.kill()


def check_is_left_to_the_user(folder):
    """Gives the salvage, and the name that would keep it."""
    (salvage,) = folder.glob("salvaged-*")
    assert load(salvage) == of_day(2)
    with pytest.raises(moorings.Refused, match=salvage.name):
        load(folder)
    refused = next_job(folder)
    assert (refused.returncode, refused.stdout) == (125, ""), refused.stderr
    return salvage, re.search(r"rename it to (\S+)\. ", refused.stderr)[1]


@pytest.mark.parametrize("is_own_host", [False, True], ids=["another host", "its own"])
def test_a_job_with_no_arbiter_and_a_silent_host_is_salvaged(where, tmp_path, is_own_host):
    folder = tmp_path / "saves"
    with second_job(where, folder, is_own_host) as (job, node):
        node.suspend()
        arbiter_of(job).kill()
        print(file=job.stdin, flush=True)
        # It may be killed from now on.
        eventually(lambda: any(folder.glob("salvaged-*")), 120)
        job.kill()
    salvage, next_save = check_is_left_to_the_user(folder)
    salvage.rename(next_save)
    assert next_job(folder).stdout == "3\n" and load(folder) == of_day(3)


def test_the_salvage_goes_if_the_host_comes_back_in_time(where, tmp_path):
    with second_job(where, folder := tmp_path / "saves") as (job, node):
        with paused(node.pid):
            arbiter_of(job).kill()
            print(file=job.stdin, flush=True)
            eventually(lambda: any(folder.glob("salvaged-*")), 120)
        errors = job.communicate(timeout=120)[1]
    assert job.returncode == 0 and load(folder) == of_day(2), errors


@pytest.mark.parametrize("is_own_host", [False, True], ids=["another host", "its own"])
def test_so_is_a_job_that_loses_a_host_with_its_arbiter(where, tmp_path, is_own_host):
    with second_job(where, folder := tmp_path / "saves", is_own_host) as (job, node):
        (arbiter := arbiter_of(job)).suspend()
        node.kill()
        arbiter.kill()
        errors = job.communicate("\n", timeout=120)[1]
    assert job.returncode == 125 and "latest changes may be missing" in errors, errors
    shutil.rmtree(check_is_left_to_the_user(folder)[0])
    assert load(folder) == of_day(1)
