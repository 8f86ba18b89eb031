"""Hosts as network namespaces, joined by a bridge named `switch`. Host 0 is 10.9.0.1."""

import subprocess


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def add_host(host: int) -> None:
    shell(f"""
        ip netns add h{host}
        ip link add v{host} mtu 9000 type veth peer name eth0 mtu 9000 netns h{host}
        ip link set v{host} master switch up
        ip -n h{host} address add 10.9.0.{host + 1}/24 dev eth0
        ip -n h{host} link set eth0 up
    """)


def limit(host: int, mbit: int, queue_ms: int = 50) -> None:
    """Caps the host's link each way."""
    rule = f"root tbf rate {mbit}mbit burst 256kb latency {queue_ms}ms"
    shell(f"tc qdisc replace dev v{host} {rule}; tc -n h{host} qdisc replace dev eth0 {rule}")
