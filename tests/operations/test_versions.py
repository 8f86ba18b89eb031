"""Nodes and clients of different wire versions refuse each other at once, and say why."""

import socket
import struct
import sys

import pytest

import moorings
from moorings._launch import _cluster, _local_node
from support import MOORINGS

OTHER_VERSION = 127

# Runs a real node on another socket, and alters the version in every greeting on its way there.
NODE_OF_ANOTHER_VERSION = f"""#!{sys.executable}
import socket, subprocess, sys

words = sys.argv[1:]
at = words.index("--socket") + 1
listener = socket.create_server(words[at], family=socket.AF_UNIX)
words[at] += "2"
subprocess.Popen([{str(MOORINGS)!r}, *words])
while True:
    with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as node:
        node.connect(words[at])
        hello = bytearray(client.recv(4096))
        hello[4] = {OTHER_VERSION}
        node.sendall(hello)
        client.sendall(node.makefile("rb").read())
"""
NODE_OF_ANOTHER_RELEASE = f"""#!/bin/sh
"{MOORINGS}" "$@" | sed --unbuffered 's/"release":"/&1/'
"""


def test_a_node_refuses_a_client_of_another_version(cluster):
    hello = bytes([OTHER_VERSION, 0, 0])  # To work, with no name.
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(10)
        connection.connect(cluster.nodes[0].address)
        connection.sendall(struct.pack("<I", len(hello)) + hello)
        assert b"client speaks version 127" in connection.makefile("rb").read()


@pytest.mark.parametrize(
    "node", [NODE_OF_ANOTHER_VERSION, NODE_OF_ANOTHER_RELEASE], ids=["wire", "release"]
)
def test_a_local_cluster_names_a_command_of_another_version(node, tmp_path, monkeypatch):
    command = tmp_path / "moorings"
    command.write_text(node)
    command.chmod(0o700)
    for module in (_cluster, _local_node):
        monkeypatch.setattr(module, "executable", lambda: str(command))
    with pytest.raises(moorings.Refused, match="install the same release") as raised:
        moorings.LocalCluster(1)
    assert str(command) in str(raised.value)
