"""The bytes that a run moves, and the check that they arrived unchanged."""

import ctypes

import numpy as np

KB = 1 << 10
MB = 1 << 20
GB = 1 << 30

# Values start anywhere in this many bytes, so two values almost never have the same contents.
OFFSET_RANGE = 32 * MB

_memcmp = ctypes.CDLL(None).memcmp
_memcmp.argtypes = (ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)


class WrongBytes(Exception):
    """A fetch returned something other than what was put."""


class Payload:
    """Random bytes drawn from the run's seed. Every value is a stretch of them.

    Producer and consumer draw the same bytes, so a consumer compares every byte, not a checksum.
    """

    def __init__(self, seed: int, largest: int) -> None:
        words = np.random.SFC64(seed).random_raw((largest + OFFSET_RANGE) // 8 + 1)
        self._bytes = words.view(np.uint8)
        self._address = self._bytes.ctypes.data

    def whole(self) -> np.ndarray:
        return self._bytes

    def array(self, offset: int, size: int) -> np.ndarray:
        return self._bytes[offset : offset + size]

    def check(self, array: np.ndarray, offset: int, size: int) -> None:
        if array.nbytes != size or _memcmp(array.ctypes.data, self._address + offset, size):
            raise WrongBytes(f"a value of {size} bytes came back changed ({array.nbytes} bytes)")


def offsets(rng: np.random.Generator, count: int) -> list[int]:
    """Where `count` values start. Each starts on a cache line, as a program's own array would."""
    return (rng.integers(OFFSET_RANGE // 64, size=count) * 64).tolist()


def size_name(size: int) -> str:
    for unit, name in ((GB, "GB"), (MB, "MB"), (KB, "KB")):
        if size >= unit:
            return f"{size / unit:.4g} {name}"
    return f"{size} B"
