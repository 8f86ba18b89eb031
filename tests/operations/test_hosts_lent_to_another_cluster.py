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


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3932")
def test_the_host_at_the_join_address_rejoins_after_a_trial_with_another_secret(tmp_path):
    join = f"127.0.0.1:{free_port()}"

    def launch(name, secret):
        listen = join if name == "seed" else f"127.0.0.1:{free_port()}"
        words = [MOORINGS, "node", f"--listen={listen}", f"--join={join}", "--memory=32MiB"]
        words += [f"--socket={tmp_path / name}", f"--secret-file={tmp_path / secret}"]
        process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return process

    def found(secret, *others):
        (tmp_path / secret).touch(0o600)
        (tmp_path / secret).write_text(os.urandom(32).hex())
        nodes = [launch(name, secret) for name in ("seed", *others)]
        seed = SimpleNamespace(address=str(tmp_path / "seed"))
        eventually(lambda: command("init", node=seed, check=False).returncode == 0)
        assert all(node.stdout.readline() for node in nodes)
        return nodes

    with contextlib.ExitStack() as stack:
        seed, *_ = found("own", "a", "b", "c")
        time.sleep(1)
        seed.terminate()
        seed.wait()
        for node in found("trial", "other"):
            node.send_signal(signal.SIGQUIT)
            node.wait()
        output = launch("seed", "own").stdout
        demand(select.select([output], [], [], 10)[0], "the restarted node did not join")
