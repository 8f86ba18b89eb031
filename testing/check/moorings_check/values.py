"""Values that prove themselves: every word follows from the value's key and its position."""

import os

import numpy

WORD_BYTES = 8
BALLAST_BYTES = 32 << 20  # twice what an idle node may keep, so that one leaked copy shows
_STRIDE = numpy.uint64(0x9E3779B97F4A7C15)


def new_key(host: int, nbytes: int) -> str:
    """Says where the value was put and how large it is. Never the same, whatever the seed."""
    return f"{host}-{nbytes // WORD_BYTES}-{os.urandom(6).hex()}"


def owner_of(key: str) -> int:
    return int(key.split("-")[0])


def words_in(key: str) -> int:
    return int(key.split("-")[1])


def tag_of(key: str) -> int:
    """The random part, which is enough to tell the value from the others."""
    return int(key[-12:], 16)


def contents(key: str, start: int = 0, stop: int | None = None) -> numpy.ndarray:
    words = numpy.arange(start, words_in(key) if stop is None else stop, dtype=numpy.uint64)
    words += numpy.uint64(tag_of(key))
    words *= _STRIDE
    return words


def difference(
    key: str, data: object, start: int = 0, stop: int | None = None, step: int = 1
) -> str | None:
    """What is wrong with these words of the value, if anything is."""
    if isinstance(data, memoryview) and data.nbytes % WORD_BYTES == 0:
        data = numpy.frombuffer(data, numpy.uint64)
    expected = contents(key, start, stop)[::step]
    if not isinstance(data, numpy.ndarray):
        return f"a {type(data).__name__} in place of {len(expected)} words"
    if (data.shape, data.dtype) != (expected.shape, expected.dtype):
        return f"{data.dtype}{data.shape} in place of {len(expected)} words"
    if numpy.array_equal(data, expected):
        return None
    wrong = numpy.flatnonzero(data != expected)
    return f"{len(wrong)} of {len(data)} words differ; word {wrong[0]} is {data[wrong[0]]:#x}"
