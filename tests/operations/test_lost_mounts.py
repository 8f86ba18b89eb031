"""A save through a host that has lost the shared disk, and can write to its mount point."""

import subprocess

from support import MOORINGS, demand, leave_out

HOST = """
    moorings=$0 disk=$1 socket=$2; shift 2
    mount -t tmpfs none "$disk" || exit
    "$moorings" node --listen=127.0.0.1:0 --memory=64MiB --socket="$socket" "$@" &
    read _
    timeout 10 "$moorings" save --node="$socket" "$disk/saves" >&2
    echo $?
    kill $!; wait
"""


def test_a_host_that_has_lost_its_mount_confirms_no_save(start, connect, tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode:
        leave_out("needs user namespaces")
    cluster = start(2, memory="64MiB")
    worker, disk = connect(cluster.nodes[0]), tmp_path / "scratch"
    tiles = [worker.put(bytes(100_000)) for _ in range(8)]
    worker.publish("ocean", (1, tiles))
    worker.save(disk / "saves")
    worker.publish("ocean", (2, tiles))
    words = [*unshare, "sh", "-c", HOST, MOORINGS, disk, cluster.directory / "added.sock"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as host:
        assert host.stdout.readline()
        code = int(host.communicate(b"\n")[0])
    worker.load(disk / "saves")
    demand(code or worker.lookup("ocean")[0] == 2, "the save was confirmed, but is not there")
