"""What `moorings run` gives its launcher serves only for the start."""

import socket
import sys

import pytest

from moorings.run.channel import PING, Channel
from support import MOORINGS, script

# Stands in for mpirun. It notes what Open MPI would forward, and where its host is to call.
LAUNCHER = """#!{python}
import os, subprocess, sys
from moorings.run.supervisor import PING, call
if "--version" in sys.argv:
    sys.exit(print("mpirun (Open MPI) 5.0.0"))
(token,) = (value for name, value in os.environ.items() if name.startswith("OMPI_MOORINGS"))
command = sys.argv[sys.argv.index("-n") + 2 :]
port = command[command.index("127.0.0.1") + 1]
with open(sys.argv[0] + ".forwarded", "w") as file:
    print(token, port, file=file)
if {calls_too}:
    channel = call(("127.0.0.1", int(port)), token, 0, 20)
    channel.send(PING)
    channel.receive()
sys.exit(subprocess.call(command))
"""
JOB = "import os, sys; os.dup2(1, 2); os.execv(sys.argv[1], sys.argv[1:])"


def job(folder, calls_too):
    launcher = folder / "mpirun"
    launcher.write_text(LAUNCHER.format(python=sys.executable, calls_too=calls_too))
    launcher.chmod(0o700)
    words = ["--host-list=localhost", "--interface=lo", f"--launcher={launcher}", "--no-backups"]
    words += [f"--directory={folder}", "--", "sh", "-c", "echo running; cat"]
    return script(JOB, MOORINGS, "run", *words)


def ping(port, key):
    with socket.create_connection(("127.0.0.1", int(port))) as stream:
        channel = Channel(stream, key, accepted=False)
        channel.shake_hands()
        channel.send(PING)
        return channel.receive()


def test_what_the_launcher_forwarded_opens_nothing_once_the_job_runs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("t")
    with job(folder, calls_too=False) as process:
        assert process.stdout.readline() == "running\n"
        token, port = (folder / "mpirun.forwarded").read_text().split()
        (secret,) = (file.read_text() for file in folder.glob("moorings-*/secret"))
        assert token != secret and ping(port, secret) == PING
        with pytest.raises(ConnectionError):
            ping(port, token)
        process.communicate(timeout=60)
        assert process.returncode == 0


def test_one_caller_more_than_there_are_hosts_fails_the_start(tmp_path_factory):
    with job(tmp_path_factory.mktemp("t"), calls_too=True) as process:
        output = process.communicate(timeout=60)[0]
        assert process.returncode == 125 and "running" not in output
        assert "more callers have the job's token" in output
