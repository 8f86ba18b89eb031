"""Repairing a value in a cluster in which only one host of many has room for it."""

import pytest

from support import MB
from support.open_bugs import demand_soon


@pytest.mark.slow
def test_a_repair_finds_the_one_host_with_room_within_10_s(start, connect):
    owner, *rest = sorted(start(26, memory="8MiB").nodes, key=lambda node: int(node.id[1:]))
    handle = connect(owner).put(bytes(4 * MB))
    (backup,) = (node for node in rest if node.id in handle.hosts)
    empty, *full = (node for node in rest if node is not backup)
    _drafts = [connect(node).create(6 * MB, "u1") for node in full]
    backup.kill()
    demand_soon(lambda: empty.id in handle.hosts, 10, "the value lacks a backup")
