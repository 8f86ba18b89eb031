"""Sends arrays by every way in, and reads them by every way out. Their libraries are the judges."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import pytest

import moorings
from support.tilings import random_index

SECONDS = 60


class Drawn(NamedTuple):
    given: Any
    numpys: Any
    """Its elements and their mask, as its library has them."""
    describe: Callable
    """All that its library says of such an array, in a form that can be compared."""
    has_parts: bool = True


def listed(array):
    """The elements, field by field, with None for those that are masked."""
    if names := getattr(array.dtype, "names", None):
        return [listed(array[name]) for name in names]
    return tuple(array.shape), array.tolist()


def check_every_way(rng, arrays, writer, reader, directory):

    for number, drawn in enumerate(arrays):
        forms = drawn.given, writer.put(drawn.given), writer.put([drawn.given])
        writer.send(reader, forms)
        writer.publish(f"drawn/{number}", forms)
        check_forms(rng, drawn, reader, reader.recv(timeout=SECONDS).body)
        check_forms(rng, drawn, reader, reader.loads(writer.dumps(forms)))
        check_forms(rng, drawn, reader, reader.lookup(f"drawn/{number}"))
        check_as_a_tile(drawn, moorings.Team(writer, [writer.id]))
    writer.save(directory, "drawn/")
    reader.load(directory)
    for number, drawn in enumerate(arrays):
        check_forms(rng, drawn, reader, reader.lookup(f"drawn/{number}"))
        reader.unpublish(f"drawn/{number}")


def check_forms(rng, drawn, reader, forms):
    (body, handle, container), numpys = forms, drawn.numpys
    for found in body, handle.fetch(), handle.fetch(writable=True), container.fetch()[0]:
        assert drawn.describe(found) == drawn.describe(drawn.given)
    if not drawn.has_parts or listed(numpys) != listed(np.ma.getdata(numpys)):
        with pytest.raises(moorings.Refused):
            np.asarray(handle)
    else:
        assert listed(np.asarray(handle)) == listed(numpys)
    if drawn.has_parts:
        assert (handle.shape, handle.dtype) == (numpys.shape, numpys.dtype)
        index = np.index_exp[random_index(rng, numpys.shape)]
        index = index if ... in index else (*index, ...)
        assert listed(*reader.fetch_parts([(handle, index)])) == listed(numpys[index])
        index = tuple(map(forward, index))
        assert listed(handle[index]) == listed(numpys[index])


def forward(part):
    """A pickled array is indexed by its own library, and PyTorch takes only short steps forward."""
    if not isinstance(part, slice):
        return part
    return slice(part.start, part.stop, min(abs(part.step or 1), 100))


def check_as_a_tile(drawn, team):
    tile, shape = drawn.given, drawn.numpys.shape
    offset = (0,) * len(shape)
    if np.ma.isMaskedArray(tile):
        with pytest.raises(moorings.Refused, match="no mask"):
            team.put_global(tile, offset, shape, timeout=SECONDS)
        return
    plan = team.plan(offset, shape, (slice(None),) * len(shape), shape=shape, timeout=SECONDS)
    with team.put_global(tile, offset, shape, timeout=SECONDS) as whole:
        for found in whole[...], np.asarray(whole), plan.run(tile, timeout=SECONDS):
            assert (found.dtype, listed(found)) == (drawn.numpys.dtype, listed(drawn.numpys))
