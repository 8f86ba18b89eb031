"""A format does not change unless its version does, and other versions are refused."""

import hashlib
import re
import socket
import struct
import sys

import pytest

import moorings
from moorings._launch import _cluster, _local_node
from support import MOORINGS, ROOT

# Where each version is, the crates whose types it covers, and the digest of those under it.
# A digest that has been released never changes: raise the version, and replace the pair.
FORMATS = {
    "between hosts": ("transport/src/handshake.rs", "*", (44, "4abada727922d2d3")),
    "on a host": ("ipc/src/lib.rs", "arrays client ipc saves types", (30, "3e52245f392dee94")),
}
# Saves have a version and samples of their own.
STORED = "saves/src/manifest.rs"


def declarations(source):
    """Those of the types that serde encodes, without comments, derives, visibility or layout."""
    source = re.sub(r"//.*|\bpub\b(\(\w+\))?", "", source.partition("#[cfg(test)]\nmod tests")[0])
    for start in re.finditer(r"#\[derive\([^)]*(Serialize|Deserialize)[^)]*\)]", source):
        depth = 0
        for mark in re.compile(r"[][(){};]").finditer(source, start.end()):
            depth += (mark[0] in "[({") - (mark[0] in "])}")
            if depth == 0 and mark[0] in "};":
                yield re.sub(r",?\s*(?=[])}])|\s", "", source[start.end() : mark.end()])
                break


def present(place, crates):
    version = re.search(r"pub const VERSION: u\d+ = (\d+)", (ROOT / "crates" / place).read_text())
    files = [file for it in crates.split() for file in ROOT.glob(f"crates/{it}/src/**/*.rs")]
    found = [
        it for file in files if not file.match(STORED) for it in declarations(file.read_text())
    ]
    assert len(found) > 20
    return int(version[1]), hashlib.sha256("\n".join(sorted(found)).encode()).hexdigest()[:16]


@pytest.mark.parametrize("place, crates, recorded", FORMATS.values(), ids=FORMATS)
def test_the_formats_are_those_of_their_version(place, crates, recorded):
    assert present(place, crates) == recorded, f"raise VERSION in crates/{place}, and record it"


def test_a_new_field_counts_as_a_change_and_a_comment_does_not():
    def declared(fields):
        return list(
            declarations(f"#[derive(Serialize)]\nenum E {{ A {{ {fields} }} }} fn f() {{}}")
        )

    assert declared("a: [u8; 4]") == declared("// Why.\n a: [u8; 4],") == ["enumE{A{a:[u8;4]}}"]
    assert declared("a: [u8; 4], b: u8") != declared("a: [u8; 4]")


# Nodes and clients of different wire versions refuse each other at once, and say why.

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
