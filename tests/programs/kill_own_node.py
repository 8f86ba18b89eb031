"""Kills the process that listens at MOORINGS_NODE."""

import os
import signal
import socket
import struct

with socket.socket(socket.AF_UNIX) as probe:
    probe.connect(os.environ["MOORINGS_NODE"])
    pid, _, _ = struct.unpack("3i", probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
os.kill(pid, signal.SIGKILL)
