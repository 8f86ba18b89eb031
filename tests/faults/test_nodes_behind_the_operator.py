"""Nodes that were paused while an operator recovered the cluster, or founded another."""

import contextlib
import shutil
import subprocess
import time
from types import SimpleNamespace

import pytest

import moorings
from support import MOORINGS, WrongAnswer, command, demand, eventually, free_port
from support.faults import paused


def test_an_acceptance_that_succeeds_ends_the_doubt(start, connect):
    first, late, dead = start(3, voters=3).nodes
    with contextlib.ExitStack() as stack:
        with paused(late.pid):
            dead.kill()
            words = "recover", "--force", f"--without={late.id},{dead.id}"
            eventually(lambda: command(*words, node=first, check=False).returncode == 0)
            stack.enter_context(paused(first.pid))
        accepted = command("recover", "--accept", node=late, check=False)
    time.sleep(2)
    demand(accepted.returncode != 0 or not connect(first).stats()["in_doubt"], accepted.stdout)


@pytest.mark.parametrize(
    "wakes",
    [
        "before",
        "in the restart",
        "in a reboot",
        pytest.param(
            "after a wipe",
            marks=pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3863"),
        ),
    ],
)
def test_a_node_of_an_earlier_cluster_captures_no_restarted_node(tmp_path, monkeypatch, wakes):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    port = free_port()

    def launch(name):
        address, listen = f"{tmp_path}/{name}", f"127.0.0.1:{port if name == 'seed' else 0}"
        words = [MOORINGS, "node", f"--listen={listen}", f"--join=127.0.0.1:{port}"]
        words += [f"--socket={address}", "--memory=32MiB"]
        process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return SimpleNamespace(address=address, process=process)

    def found(day, *names):
        nodes = [seed, *_] = [launch(name) for name in ("seed", *names)]
        eventually(lambda: command("init", node=seed, check=False).returncode == 0)
        assert all(node.process.stdout.readline() for node in nodes)
        with moorings.connect(seed.address) as worker:
            eventually(lambda: len(worker.stats()["voters"]) == len(nodes))
            worker.publish("day", day)
        return [node.process for node in nodes]

    def end(process):
        process.kill()
        process.wait()

    with contextlib.ExitStack() as stack:
        seed, old = found(10, "old")
        (asleep := stack.enter_context(contextlib.ExitStack())).enter_context(paused(old.pid))
        end(seed)
        seed, *others = found(40, "a", "b")
        if wakes == "before":
            asleep.close()
            time.sleep(3)
        # So the old node's invitation would be the first.
        with paused(*(node.pid for node in others)):
            end(seed)
            for file in [] if wakes == "in the restart" else tmp_path.glob("seed.*"):
                file.unlink()
            if wakes == "after a wipe":
                shutil.rmtree(state)
            restarted = launch("seed")
            asleep.close()
            time.sleep(3)
        assert restarted.process.stdout.readline()
        with moorings.connect(restarted.address) as worker:
            demand((day := worker.lookup("day")) == 40, day)
