"""bench/slow_host.py in network namespaces: before, during and after a fault.

Needs `ip`, `tc` and `nft`. What follows `--` is for slow_host.py:

    unshare -rnm .venv/bin/python bench/slow_host_here.py --fault cap -- bystander --sizes 16

cap      The host's link is limited to 100 Mbit/s each way.
cap-all  So is every host's. The bytes that were sent show whether anything was tried again.
loss     5% of its packets are lost, each way.
starve   Its node runs for 10 ms in every 100, as under a quota.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from namespaces import add_host, limit, shell

PORT = "7500"
MEASURE = [sys.executable, str(Path(__file__).with_name("slow_host.py")), "--port", PORT]


def start_host(host: int, options: argparse.Namespace, folder: Path) -> list[subprocess.Popen]:
    add_host(host)
    limit(host, options.mbit)
    inside, socket = ["ip", "netns", "exec", f"h{host}"], f"{folder}/{host}.sock"
    joining = "--join 10.9.0.1:7000" if host else "--found --voters 1"
    command = f"""
        {options.binary} node --listen 10.9.0.{host + 1}:7000 --memory 2GB --socket {socket}
        {joining} --secret-file {folder}/secret
    """
    node = subprocess.Popen([*inside, *command.split()], stdout=subprocess.PIPE)
    assert node.stdout
    node.stdout.readline()
    environment = os.environ | {"MOORINGS_NODE": socket}
    return [node, subprocess.Popen([*inside, *MEASURE, "serve"], env=environment)]


@contextlib.contextmanager
def slowed(options: argparse.Namespace, node: subprocess.Popen):
    last, is_over = options.hosts - 1, threading.Event()
    capped = {"cap": [last], "cap-all": range(options.hosts)}.get(options.fault, [])
    for host in capped:
        limit(host, 100)
    for hook in ("input", "output") if options.fault == "loss" else ():
        shell(f"""ip netns exec h{last} nft 'add table inet loss;
            add chain inet loss {hook} {{ type filter hook {hook} priority 0; }};
            add rule inet loss {hook} numgen random mod 100 < 5 drop'""")

    def starve() -> None:
        while options.fault == "starve" and not is_over.wait(0.01):
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.09)
            node.send_signal(signal.SIGCONT)

    threading.Thread(target=starve, daemon=True).start()
    yield
    is_over.set()
    shell(f"ip netns exec h{last} nft flush ruleset")
    for host in capped:
        limit(host, options.mbit)


def sent_mb() -> list[int]:
    links = json.loads(subprocess.check_output("ip -j -s link show master switch".split()))
    return [link["stats64"]["rx"]["bytes"] >> 20 for link in reversed(links)]


def phase(name: str, options: argparse.Namespace, folder: Path) -> None:
    print(f"-- {name}", flush=True)
    before, hosts = sent_mb(), [f"10.9.0.{host + 1}" for host in range(options.hosts)]
    subprocess.run([*MEASURE, *options.measure, "--hosts", *hosts], check=True)
    ask = [options.binary, "status", "--json", "--node", f"{folder}/0.sock"]
    status = json.loads(subprocess.check_output(ask))["hosts"]
    slow = [host["address"] for host in status.values() if host.get("slow")]
    print("MB sent:", [b - a for a, b in zip(before, sent_mb(), strict=True)], "slow:", slow)


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("--hosts", type=int, default=6)
    parser.add_argument("--mbit", type=int, default=1600, help="of a link that is well")
    parser.add_argument("--fault", choices=("cap", "cap-all", "loss", "starve"), default="cap")
    parser.add_argument("--binary", default=Path(sys.executable).with_name("moorings"))
    parser.add_argument("measure", nargs="+")
    options = parser.parse_args()
    shell("""
        mount -t tmpfs none /run
        ip link add switch up type bridge
        ip address add 10.9.0.254/24 dev switch
    """)
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as cleanup:
        folder = Path(name)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(os.urandom(16).hex())
        # The slow host joins first, so that it is a backup for the most others.
        hosts = [start_host(host, options, folder) for host in reversed(range(options.hosts))]
        for process in itertools.chain(*hosts):
            cleanup.callback(process.kill)
        time.sleep(3)
        phase("well", options, folder)
        with slowed(options, node=hosts[0][0]):
            phase(options.fault, options, folder)
        phase("well again", options, folder)


if __name__ == "__main__":
    main()
