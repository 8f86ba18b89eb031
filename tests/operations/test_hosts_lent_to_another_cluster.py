"""A host that has served in another cluster gets back into its own with its usual command."""

import contextlib
import os
import select
import signal
import subprocess
import time
from types import SimpleNamespace

import pytest

from support import MOORINGS, WrongAnswer, command, demand, eventually, free_port
from support.faults import paused


def test_the_host_at_the_join_address_rejoins_after_a_trial_with_another_secret(tmp_path):
    with after_a_trial(tmp_path, "trial") as (launch, _):
        demand_joins(launch("seed", "own"))


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3971")
def test_it_rejoins_after_a_trial_with_the_same_secret(tmp_path):
    with after_a_trial(tmp_path, "own") as (launch, _):
        demand_joins(launch("seed", "own"))


def test_a_node_that_refuses_an_earlier_cluster_says_how_to_join_it(tmp_path):
    log = tmp_path / "log"
    with after_a_trial(tmp_path, "own") as (launch, member), log.open("w") as stderr:
        seed = launch("seed", "own", stderr=stderr)
        eventually(lambda: "one of its members in --join" in log.read_text())
        seed.terminate()
        seed.wait()
        demand_joins(launch("seed", "own", f"--join={member}"))


def demand_joins(node):
    has_spoken = select.select([node.stdout], [], [], 10)[0]
    demand(has_spoken and node.stdout.readline(), "the restarted node did not join")


@contextlib.contextmanager
def after_a_trial(tmp_path, trials_secret):
    join = f"127.0.0.1:{free_port()}"
    addresses = {"seed": join}

    def launch(name, secret, *more, stderr=None):
        listen = addresses.setdefault(name, f"127.0.0.1:{free_port()}")
        words = [MOORINGS, "node", f"--listen={listen}", f"--join={join}", "--memory=32MiB"]
        words += [f"--socket={tmp_path / name}", f"--secret-file={tmp_path / secret}"]
        process = subprocess.Popen([*words, *more], stdout=subprocess.PIPE, stderr=stderr)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    def found(secret, *others):
        nodes = [launch(name, secret) for name in ("seed", *others)]
        seed = SimpleNamespace(address=str(tmp_path / "seed"))
        eventually(lambda: command("init", node=seed, check=False).returncode == 0)
        assert all(node.stdout.readline() for node in nodes)
        return nodes

    for secret in "own", "trial":
        (tmp_path / secret).touch(0o600)
        (tmp_path / secret).write_text(os.urandom(32).hex())
    with contextlib.ExitStack() as stack:
        seed, *others = found("own", "a", "b", "c")
        time.sleep(1)
        seed.terminate()
        seed.wait()
        # With the same secret, they would take the node in before `init` could succeed.
        with paused(*(node.pid for node in others if trials_secret == "own")):
            for node in found(trials_secret, "other"):
                node.send_signal(signal.SIGQUIT)
                node.wait()
        yield launch, addresses["a"]
