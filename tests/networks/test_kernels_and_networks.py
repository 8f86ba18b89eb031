"""Settings of a site's kernels and networks that a node must allow for."""

import contextlib
import re
import subprocess
from pathlib import Path

import pytest

import moorings
from support import MB, MOORINGS, eventually, leave_out, noise
from support.network import isolated, shell
from support.toolchain import need

HUGE_PAGES = Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled")
ONE_PAGE = re.compile(r"(?m)^Size: +4 kB")


def store_mappings(pid):
    """But for the single pages that only keep a lock."""
    entries = re.split(r"(?m)^(?=[0-9a-f]+-)", Path(f"/proc/{pid}/smaps").read_text())
    return [entry for entry in entries if "moorings-arena" in entry and not ONE_PAGE.search(entry)]


@isolated
def test_a_name_whose_first_address_drops_packets_is_reached_at_its_second(
    start, connect, tmp_path
):
    """Bug 5021. The dead address comes first for one name, and last for the other."""
    need("nft")
    cluster = start(2)
    first, second = cluster.nodes
    names = [
        ("127.9.9.9", first),
        (first.host, first),
        (second.host, second),
        ("127.9.9.9", second),
    ]
    (tmp_path / "hosts").write_text("".join(f"{host} {it.id}.test\n" for host, it in names))
    (tmp_path / "host.conf").write_text("multi on\n")
    shell(f"""
        mount --bind {tmp_path}/hosts /etc/hosts
        mount --bind {tmp_path}/host.conf /etc/host.conf
        nft add table inet cut
        nft add chain inet cut in '{{ type filter hook input priority 0; }}'
        nft add rule inet cut in 'ip daddr 127.9.9.9 counter drop'
    """)
    for node in cluster.nodes:
        node._flags += ["--advertise", node.listen.replace(node.host, f"{node.id}.test")]
        node.restart(repaired=False)
    for node in cluster.nodes:
        assert len(connect(node).put(noise(MB), timeout=30).hosts) == 2
    shell("nft list chain inet cut in | grep -q 'packets [1-9]'")


@isolated
def test_no_mapping_of_a_store_lets_the_kernel_fill_its_holes(start, connect, tmp_path):
    """Bug 5015. The setting is only shown to them, so this checks what they tell the kernel."""
    if not HUGE_PAGES.exists():
        leave_out("needs transparent huge pages")
    (tmp_path / "setting").write_text("[always] within_size advise never deny force\n")
    shell(f"mount --bind {tmp_path}/setting {HUGE_PAGES}")
    node = start(1, copies=1).nodes[0]
    value = noise(16 * MB)
    handle = connect(node).put(value)
    assert (handle.fetch() == value).all()
    for pid in node.pid, "self":
        assert store_mappings(pid)
        # A stretch allows them for a moment while it is being made huge.
        eventually(lambda pid=pid: all(" nh" in it for it in store_mappings(pid)))


@pytest.mark.parametrize("way", ["put", "create"])
def test_a_node_brings_in_the_pages_of_a_worker_in_another_container(start, way):
    """Bug 5014. Linux charges a page to whoever does that. The node has no other use for them."""
    unshare = ["unshare", "--map-current-user", "--pid", "--kill-child"]
    if subprocess.run([*unshare, "true"]).returncode:
        leave_out("needs user namespaces")
    cluster = start(1, copies=1)
    mapped = {}
    with contextlib.ExitStack() as stack:
        for name, enter in ("beside", unshare[:2] + ["--fork", "--kill-child"]), ("apart", unshare):
            address = cluster.directory / f"{name}.sock"
            words = [*enter, MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}"]
            words += [f"--secret-file={cluster.secret_file}", f"--socket={address}"]
            parent = subprocess.Popen([*words, "--no-backups", "--memory=256MiB"], stdout=-1)
            stack.enter_context(parent)
            stack.callback(parent.kill)
            parent.stdout.readline()
            pid = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())
            worker = stack.enter_context(moorings.connect(address))
            if way == "put":
                handle = worker.put(noise(96 * MB))
            else:
                draft = worker.create(96 * MB, "u1")
                draft.array[:] = 1
                handle = draft.seal()
            sizes = re.findall(r"(?m)^Rss: +(\d+)", "".join(store_mappings(pid)))
            mapped[name] = sum(map(int, sizes)) << 10
            handle.drop()
    assert mapped["beside"] < 32 * MB and mapped["apart"] >= 96 * MB
