"""An `init` at the join address of a cluster that is only out of reach."""

import contextlib
import select
import subprocess
import time
from types import SimpleNamespace

import moorings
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


def test_a_members_address_undoes_a_mistaken_init_beside_one_voter(tmp_path):
    seed, member = (f"127.0.0.1:{free_port()}" for _ in range(2))

    def launch(listen, join):
        address = f"{tmp_path}/{listen[-5:]}"
        words = [MOORINGS, "node", f"--listen={listen}", f"--join={join}"]
        words += [f"--socket={address}", "--memory=32MiB"]
        process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return SimpleNamespace(address=address, process=process)

    def restart(node, join):
        node.process.kill()
        node.process.wait()
        return launch(seed, join)

    with contextlib.ExitStack() as stack:
        node, other = launch(seed, seed), launch(member, seed)
        eventually(lambda: command("init", node=node, check=False).returncode == 0)
        assert node.process.stdout.readline() and other.process.stdout.readline()
        with moorings.connect(other.address) as worker:
            worker.publish("day", 40)
        node.process.terminate()
        node.process.wait()
        with paused(other.process.pid):
            node = restart(node, seed)
            eventually(lambda: command("init", node=node, check=False).returncode == 0)
        time.sleep(3)
        node = restart(node, member)
        assert select.select([node.process.stdout], [], [], 20)[0]
        with moorings.connect(node.address) as worker:
            assert worker.lookup("day") == 40
