"""Values whose every byte follows from a seed, and digests of what comes back."""

import math
import random
import zlib
from typing import NamedTuple

import numpy as np

import moorings

KB, MB = 1 << 10, 1 << 20
TIMEOUT = 10


class Cancelled(moorings.Error):
    """The client itself gave up a call."""


class Label(NamedTuple):
    """What travels beside a handle."""

    kind: str  # "bytes", "C", "F" or "nest"
    seed: int
    shape: tuple
    until: float  # Whoever has it after this time reads it and lets go.
    is_hot: bool  # It is handed on with hardly a rest.
    is_fused: bool = False  # The future of its put was sent, so that put may have failed.


def log_uniform(low, high):
    return int(math.exp(random.uniform(math.log(low), math.log(high))))


def new_label(nbytes, until, kind=None):
    kind = kind or random.choice(["bytes", "C", "F"] if nbytes > KB else ["bytes"])
    shape = (nbytes,) if kind in ("bytes", "nest") else (nbytes // 8 // 35, 5, 7)
    return Label(kind, random.getrandbits(62), shape, until, random.random() < 0.02)


def contents(label):
    """No two words are alike, within a value or, but for chance, between two."""
    is_flat = len(label.shape) == 1
    count = math.prod(label.shape)
    words = np.arange(-(-count // 8) if is_flat else count, dtype=np.uint64)
    words += np.uint64(label.seed)
    words *= np.uint64(0x9E3779B97F4A7C15)
    if is_flat:
        return words.view(np.uint8)[:count]
    return words.reshape(label.shape, order=label.kind)


def random_index(length):
    start, stop = sorted(random.sample(range(length + 1), 2))
    steps = [slice(start, stop, step) for step in (1, 1, 3)]
    return random.choice([*steps, slice(None), slice(stop, start, -2), slice(start, start + 1)])


def digest(value):
    if isinstance(value, dict):
        return f"{digest(value['pad'])} {zlib.crc32(repr(ids(value['inner'])).encode())}"
    array = np.asarray(value)
    return f"{array.dtype}{array.shape} {zlib.crc32(array.ravel('K'))}"


def ids(items):
    return [handle.id for handle, _ in items]
