"""Another user of a host can neither watch a cluster nor hide its node."""

import http.client
import os
import subprocess
import tempfile
import urllib.parse
import urllib.request
from pathlib import Path
from subprocess import PIPE

import pytest

from operations.test_security import NOBODY, as_another_user
from support import FOUND, MOORINGS, WrongAnswer, demand


def test_another_user_cannot_read_the_page_on_loopback(start):
    def visit(query=""):
        connection = http.client.HTTPConnection(page.hostname, page.port)
        connection.request("GET", "/metrics" + query)
        return connection.getresponse().status

    page = urllib.parse.urlsplit(start(2, http=True).nodes[0].page)
    visit()  # The other user may be unable to import what this needs.
    demand((status := as_another_user(visit)) != "200", "it was served")
    assert status in ("401", "403")
    token = urllib.request.urlopen(page.geturl() + "token").read().decode()
    assert (visit(), as_another_user(lambda: visit(f"?token={token}"))) == (200, "200")


ANOTHERS = pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3883")


@pytest.mark.parametrize("is_own", [True, pytest.param(False, marks=ANOTHERS)])
def test_a_node_does_not_listen_where_anyone_can_move_its_directory(short_path, is_own):
    (folder := short_path / "a" / "b").mkdir(parents=True)
    folder.parent.chmod(0o777)
    if not is_own:
        if os.geteuid() != 0:
            pytest.skip("only root can give a directory away")
        os.chown(folder.parent, NOBODY, NOBODY)
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", "--memory=16MiB", *FOUND]
    with subprocess.Popen([*words, f"--socket={folder}/s"], stdout=PIPE, stderr=PIPE) as node:
        is_ready = node.stdout.readline()
        node.kill()
        demand(not is_ready, "it listens there")
        assert bytes(folder.parent) in node.stderr.read()


@pytest.fixture
def short_path():
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)
