"""An `init` at the join address of a cluster that is only out of reach."""

import contextlib
import select
import subprocess
import time
from types import SimpleNamespace

from support import MOORINGS, command, demand, eventually, free_port
from support.faults import paused


def test_a_restart_undoes_a_mistaken_init(tmp_path):
    port = free_port()

    def launch(name):
        address, listen = f"{tmp_path}/{name}", f"127.0.0.1:{port if name == 'seed' else 0}"
        words = [MOORINGS, "node", f"--listen={listen}", f"--join=127.0.0.1:{port}"]
        words += [f"--socket={address}", "--memory=32MiB"]
        process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return SimpleNamespace(address=address, process=process)

    def found(*nodes):
        eventually(lambda: command("init", node=nodes[0], check=False).returncode == 0)
        assert all(node.process.stdout.readline() for node in nodes)

    def restart(seed):
        seed.process.kill()
        seed.process.wait()
        return launch("seed")

    with contextlib.ExitStack() as stack:
        seed, *others = map(launch, ["seed", "a", "b"])
        found(seed, *others)
        with paused(*(node.process.pid for node in others)):
            found(seed := restart(seed))
        time.sleep(3)
        output = restart(seed).process.stdout
        demand(select.select([output], [], [], 8)[0], "the restarted node did not join")
