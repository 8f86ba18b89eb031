"""Real loss of packets: a filter on a socket drops them before TCP has seen them."""

import ctypes
import socket
import struct

_SO_ATTACH_FILTER, _SO_DETACH_FILTER, _SO_MEMINFO = 26, 27, 55
_LOAD, _JUMP_IF_AT_LEAST, _RETURN = 0x20, 0x35, 0x06
_RANDOM = 0xFFFFF038  # loading from here gives 32 random bits
_WHOLE_PACKET = 0xFFFFFFFF
# Runs the command that follows in a network of its own, where any user may filter packets.
IN_OWN_NETWORK = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


def is_allowed() -> bool:
    """Newer kernels allow it only to whoever administers the network."""
    with socket.socket() as stream:
        try:
            begin(stream, 0)
        except PermissionError:
            return False
    return True


def begin(stream: socket.socket, share: float) -> None:
    """From now on it loses this share of the packets that come to it, acknowledgements too."""
    steps = [
        (_LOAD, 0, 0, _RANDOM),
        (_JUMP_IF_AT_LEAST, 1, 0, int(share * 2**32)),
        (_RETURN, 0, 0, 0),
        (_RETURN, 0, 0, _WHOLE_PACKET),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    stream.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)


def end(stream: socket.socket) -> int:
    """Returns how many packets it has ever lost."""
    stream.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)
    *_, lost = struct.unpack("9I", stream.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, 36))
    return lost
