"""A save to a path at which each host has a disk of its own."""

import subprocess

import moorings
from support import MOORINGS, leave_out


def test_a_save_to_an_unshared_disk_is_refused_or_can_be_loaded(start, connect, tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode:
        leave_out("needs user namespaces")
    cluster = start(1, memory="64MiB")
    (disk := tmp_path / "scratch").mkdir()
    words = [*unshare, "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', disk, MOORINGS, "node"]
    words += ["--listen=127.0.0.1:0", f"--socket={cluster.directory}/added.sock", "--memory=64MiB"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as added:
        try:
            assert added.stdout.readline()
            worker = connect(cluster.nodes[0])
            worker.publish("tiles", [worker.put(bytes(100_000)) for _ in range(8)])
            try:
                worker.save(disk / "saves")
            except moorings.NotSaved:
                return
            assert worker.load(disk / "saves") == ["tiles"]
        finally:
            added.kill()
