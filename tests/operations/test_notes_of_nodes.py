"""Where a node remembers its cluster. `tests/faults` has what that memory prevents."""

import contextlib
import fcntl
import os
import subprocess

import pytest

import moorings
from support import MOORINGS, eventually, free_port


@pytest.fixture
def state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "state" / "moorings"


@contextlib.contextmanager
def joined(cluster, socket, port):
    words = [MOORINGS, "node", f"--listen=127.0.0.1:{port}", f"--join={cluster.join}"]
    words += [f"--socket={socket}", f"--secret-file={cluster.secret_file}", "--memory=32MiB"]
    with (
        open(f"{socket}.log", "w") as log,
        subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log) as node,
    ):
        try:
            assert node.stdout.readline()
            yield
        finally:
            node.kill()


def test_only_a_node_at_a_fixed_address_leaves_a_file_and_later_clusters_use_it_again(
    start, state, tmp_path
):
    ports, texts = (free_port(), free_port()), set()

    def notes():
        return {file.read_text() for file in state.glob("*.cluster")}

    for _ in range(2):
        (cluster := start(2)).nodes[0].restart()
        with contextlib.ExitStack() as stack:
            for port in 0, *ports:
                stack.enter_context(joined(cluster, tmp_path / str(port), port))
            eventually(lambda: len(notes() - texts) == 2)
        texts.update(notes())
    assert len(os.listdir(state)) == 2


def test_a_node_that_cannot_write_there_says_so_and_serves(cluster, state, tmp_path):
    state.parent.touch()
    with joined(cluster, socket := tmp_path / "node", free_port()):
        eventually(lambda: "--state-directory" in socket.with_suffix(".log").read_text())
        with moorings.connect(str(socket)) as worker:
            assert worker.put(b"tide").fetch() == b"tide"


def test_a_running_clusters_folder_has_the_lock_that_keeps_cleaners_out(cluster):
    """systemd-tmpfiles passes over a folder on which it can't take this one."""
    folder = os.open(cluster.directory, os.O_RDONLY)
    with pytest.raises(BlockingIOError):
        fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(folder)
