"""What the items have in them. Every byte follows from an item's key, which travels with it."""

import random
import zlib

import numpy as np

import moorings

from . import RANKS

FILL = 7


def bytes_for(key, size):
    return zlib.crc32(key.encode()).to_bytes(4) * (size // 4)


def row_for(key, rank, width):
    return np.arange(width) + (zlib.crc32(f"{key} {rank}".encode()) << 30)


def fields_for(key, rank, width):
    """Each rank has a row of `temp`, as a view. Rank 1 has none of `salt`."""
    row = row_for(key, rank, width)
    fields = {
        "key": key,
        "temp": moorings.Tile(np.pad(row, 1)[None, 1:-1], (rank, 0), (RANKS, width)),
    }
    if rank != 1:
        fields["salt"] = moorings.Tile(-row[None, :3], (rank, 0), (RANKS, 3), fill_value=FILL)
    return fields


def look_at(body):
    if isinstance(body, dict):
        return look_at_step(**body)
    key, inline, handles = body
    parts = [(size, handle.fetch(timeout=20)) for size, handle in handles]
    is_whole = all(part == bytes_for(key, size) for size, part in [(len(inline), inline), *parts])
    return {"key": key, "is_whole": is_whole}


def look_at_step(key, temp, salt):
    whole = np.stack([row_for(key, rank, temp.shape[1]) for rank in range(RANKS)])
    index = random.choice([np.s_[:], np.s_[:], np.s_[1:3], np.s_[:, 1::3]])
    salted = -whole[:, :3]
    salted[1] = FILL
    pairs = (temp.read(index, timeout=20), whole[index]), (salt.read(timeout=20), salted)
    return {"key": key, "is_whole": all(np.array_equal(*pair) for pair in pairs)}
