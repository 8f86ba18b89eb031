"""Who is kept out of real nodes. `crates/cli/tests/client/garbage.rs` has what they are spared."""

import os
import socket

import pytest

import moorings
from support import FOUND, MB, arbiter, command, noise

NOBODY = 65534


def exchange_works(connect, first, second):
    sender, receiver, array = connect(first), connect(second), noise(MB)
    sender.send(receiver.id, sender.put(array, timeout=30))
    return (receiver.recv(timeout=30).body.fetch(timeout=30) == array).all()


@pytest.mark.parametrize(
    "listen, secret",
    [("0.0.0.0:0", None), ("[::]:0", None), ("0.0.0.0:0", ""), ("0.0.0.0:0", "hunter2\n")],
)
def test_a_node_does_not_listen_beyond_loopback_without_a_good_secret(tmp_path, listen, secret):
    words = ["node", "--listen", listen, *FOUND]
    if secret is not None:
        (tmp_path / "secret").touch(0o600)
        (tmp_path / "secret").write_text(secret)
        words += ["--secret-file", tmp_path / "secret"]
    done = command(*words, "--socket", tmp_path / "socket", check=False)
    assert done.returncode == 1 and "secret" in done.stderr and not done.stdout


@pytest.mark.parametrize("secret", [None, "another secret altogether"])
def test_a_node_with_the_wrong_secret_gets_nothing(start, connect, tmp_path, secret):
    """It has the cluster's address, as a node that was given the wrong file would."""
    cluster = start(2, carry_limit=1)
    member = connect(cluster.nodes[0])
    with member.put(noise(MB)) as handle:
        ticket = member.dumps(handle)
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text(secret or "")
    with pytest.raises(moorings.Refused, match="--secret-file"):
        cluster.add_node(secret_file=secret and tmp_path / "secret")

    stats = member.stats()
    assert set(stats["hosts"]) == {node.id for node in cluster.nodes}
    assert member.loads(ticket).nbytes == MB and exchange_works(connect, *cluster.nodes)


@pytest.mark.parametrize("mode", [0o640, 0o604, 0o620])
def test_a_secret_file_that_is_open_to_others_is_refused(start, tmp_path, mode):
    (secret := tmp_path / "secret").write_text(os.urandom(32).hex())
    secret.chmod(mode)
    with pytest.raises(moorings.Refused, match="open to other users.*chmod 600"):
        start(1, secret_file=secret)


def test_nodes_that_are_given_no_secret_share_the_users_own(start, connect, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "mine"))
    with arbiter(tmp_path) as founder:
        first, second = start(4, join=founder.listen), start(1, join=founder.listen)
        assert first.secret_file == second.secret_file == tmp_path / "mine/moorings/secret"
        assert first.secret_file.stat().st_mode & 0o77 == 0
        assert exchange_works(connect, second.nodes[0], first.nodes[0])

        monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "theirs"))
        with pytest.raises(moorings.Refused, match="its secret differs"):
            start(1, join=founder.listen)


@pytest.mark.parametrize("encrypts", [False, True])
def test_a_node_that_disagrees_about_encrypting_values_refuses_to_join(start, connect, encrypts):
    cluster = start(2, encrypt_values=encrypts)
    with pytest.raises(moorings.Refused, match="--encrypt-values: give it to every node"):
        cluster.add_node(encrypt_values=not encrypts)
    assert len(connect(cluster.nodes[0]).stats()["hosts"]) == 2
    assert exchange_works(connect, *cluster.nodes)


def as_another_user(attempt):
    """What the function returns or raises, in a process of another user."""
    if os.geteuid() != 0:
        pytest.skip("only root can become another user")
    reading, writing = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.setgroups([])
            os.setgid(NOBODY)
            os.setuid(NOBODY)
            os.write(writing, repr(attempt()).encode())
        except Exception as error:
            os.write(writing, repr(error).encode())
        finally:
            os._exit(0)
    os.close(writing)
    os.waitpid(child, 0)
    with open(reading) as outcome:
        return outcome.read()


def test_another_user_cannot_attach(cluster):
    def knock():
        with socket.socket(socket.AF_UNIX) as stream:
            stream.connect(node.address)
            return socket.recv_fds(stream, 1000, 4)[:2]

    node = cluster.nodes[0]
    assert "PermissionError" in as_another_user(knock)
    # Neither end relies on the files' modes.
    cluster.directory.chmod(0o777)
    assert "PermissionError" in as_another_user(knock)
    os.chmod(node.address, 0o777)
    assert as_another_user(knock).endswith("this node is another user's; start your own\", [])")
    assert "is user 0's" in as_another_user(lambda: moorings.connect(node.address))


def test_another_user_cannot_read_the_memory_or_the_secret(cluster, a):
    handle, pid = a.put(noise(MB)), cluster.nodes[0].pid
    descriptors = [f"/proc/{pid}/fd/{name}" for name in os.listdir(f"/proc/{pid}/fd")]
    memory = [path for path in descriptors if os.path.realpath(path).startswith("/memfd:")]
    assert any(handle.fetch()[:64].tobytes() in head(path) for path in memory)
    for path in [*memory, f"/proc/{pid}/mem", cluster.secret_file]:
        assert "PermissionError" in as_another_user(lambda path=path: head(path))
    assert "/dev/shm" not in head(f"/proc/{pid}/maps").decode()


def head(path):
    with open(path, "rb") as file:
        return file.read(4 * MB)


@pytest.mark.parametrize("theirs", ["directory", "link"])
def test_a_node_refuses_to_listen_in_another_users_directory(tmp_path, theirs):
    if os.geteuid() != 0:
        pytest.skip("needs root, to be two users")
    folder = tmp_path / "sockets"
    folder.mkdir() if theirs == "directory" else folder.symlink_to(tmp_path)
    os.lchown(folder, NOBODY, NOBODY)
    words = ["node", "--listen=127.0.0.1:0", "--memory=16MiB", f"--socket={folder}/node.sock"]
    done = command(*words, *FOUND, check=False)
    assert done.returncode != 0 and f"belongs to user {NOBODY}" in done.stderr
    assert not (folder / "node.sock").exists()
