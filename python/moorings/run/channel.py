"""The connection between the launcher and a host's supervisor, and what else both use."""

import fcntl
import json
import socket
import struct
import threading
import time
from typing import Any

from .._launch._stderr import write_line
from .._native import Tls
from ..errors import Refused

SIOCGIFADDR = 0x8915
HANDSHAKE_SECONDS = 10
# A supervisor's question and the launcher's answer, by which a broken connection shows.
PING = {"ping": True}
# The answer while the job is suspended. The next plain one wakes the node.
SUSPEND = {"suspend": True}
# The answer to a supervisor whose SIGTERM was for its host, and not for the whole job.
LEAVE = {"leave": True}
# The answer to news of a node's death while the log has to be recovered, which takes nobody's word.
PROVE = {"prove": True}
# The launcher's last word. Unlike a connection's end, it can't be forged.
STOP = {"stop": True}
# How long the supervisors then have, before srun or mpirun gets a signal.
STOP_SECONDS = 10


class Channel:
    """Lines of JSON in TLS, between two ends that have the secret. Every failure is an OSError."""

    def __init__(self, stream: socket.socket, secret: str, *, accepted: bool) -> None:
        self.stream = stream
        self._tls = Tls(secret.encode(), accepted)
        self._sending = threading.Lock()
        self._received = bytearray()

    @property
    def was_named(self) -> bool:
        return self._tls.was_named

    @property
    def has_unread(self) -> bool:
        """Whether part of a message has been taken from the socket already."""
        return bool(self._received)

    def shake_hands(self) -> None:
        self.stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self.stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        deadline = time.monotonic() + HANDSHAKE_SECONDS
        self._write(b"")
        while self._tls.is_handshaking:
            self.stream.settimeout(max(deadline - time.monotonic(), 0.001))
            self._read()
            self._write(b"")
        self.stream.settimeout(None)

    def send(self, message: object) -> None:
        self._write(json.dumps(message).encode() + b"\n")

    def receive(self) -> Any:
        while (end := self._received.find(b"\n")) < 0:
            self._read()
        line, self._received = self._received[:end], self._received[end + 1 :]
        return json.loads(line)

    def _write(self, data: bytes) -> None:
        with self._sending:
            self.stream.sendall(self._tls.encrypt(data))

    def _read(self) -> None:
        if not (records := self.stream.recv(1 << 16)):
            raise ConnectionResetError("the other end hung up")
        self._received += self._tls.decrypt(records)


def say(text: str) -> None:
    write_line(f"moorings run: {text}")


def address_of(interface: str) -> str:
    with socket.socket() as probe:
        try:
            answer = fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("40s", interface.encode()))
        except OSError:
            known = ", ".join(name for _, name in socket.if_nameindex())
            raise Refused(f"{interface} has no IPv4 address; the interfaces are {known}") from None
    return socket.inet_ntoa(answer[20:24])
