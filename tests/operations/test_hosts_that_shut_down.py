"""A host of `moorings run` whose processes all get SIGTERM, while the job goes on."""

import socket
import subprocess

import psutil

import moorings
from support import MOORINGS, eventually, is_gone, noise

from .test_run import hosts as hosts


def process_at(address):
    with socket.socket(socket.AF_UNIX) as probe:
        probe.connect(address)
        return psutil.Process(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED))


def test_a_jobs_host_hands_over_as_it_shuts_down(hosts):
    words = [MOORINGS, "run", *hosts, "--copies=1", "--memory=64MiB", "sh", "-c", "echo; cat"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline()
        stays, goes, *_ = map(str, sorted(hosts[-1].parent.glob("*/moorings-*/node.sock")))
        with moorings.connect(goes) as worker:
            worker.publish("sst", worker.put(sst := noise(20_000_000)))
        node = process_at(goes)
        for process in node, node.parent():
            process.terminate()
        eventually(lambda: is_gone(node.pid))
        with moorings.connect(stays) as worker:
            assert (worker.lookup("sst", timeout=5).fetch(timeout=5) == sst).all()


def test_no_secret_is_left_if_mpirun_kills_hosts_that_are_handing_over(hosts):
    words = [MOORINGS, "run", *hosts, "--memory=64MiB", "sh", "-c", "echo; cat"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline()
        folders = list(hosts[-1].parent.glob("*/moorings-*"))
        with moorings.connect(str(folders[0] / "node.sock")) as worker:
            worker.publish("sst", worker.put(noise(1_000_000)))
        (mpirun,) = (it for it in psutil.Process(job.pid).children(True) if it.name() == "mpirun")
        mpirun.terminate()
        eventually(lambda: not any((it / "secret").exists() for it in folders))
