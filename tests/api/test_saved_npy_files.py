"""Each array that was put is saved as a file that NumPy reads without Moorings."""

import json

import numpy as np
import pytest

from support import WrongAnswer, demand
from support.open_bugs import must_not_raise

WIDE = np.ones(3, [(f"tracer_{number}", "f4") for number in range(4000)])


class Field(np.ndarray):
    pass


UNUSUAL = {
    "chararray": np.char.array(["ebb", "flood"]),
    "a program's own subclass": np.arange(24).reshape(4, 6).view(Field).T[::2],
    "recarray": np.rec.fromarrays([[1, 2], [3.0, 4.0]], names="buoy,sst"),
    "matrix": np.ones((1, 2)).view(np.matrix),
    "names from an array": np.ones(2, [(name, "f4") for name in np.array(["u", "v"])]),
}


def demand_that_numpy_reads(array, worker, folder):
    worker.publish("array", worker.put(array))
    worker.save(folder)
    (save,) = folder.glob("save-*")
    manifest = json.loads((save / "manifest.json").read_text())
    file = manifest["values"][manifest["names"][0]["handles"][0]]["file"]
    with must_not_raise(ValueError):
        read = np.load(save / file, max_header_size=1 << 24)
    demand(read.dtype.names == array.dtype.names, f"it has the dtype {read.dtype}")
    assert read.tolist() == array.tolist()
    assert file.partition(".")[2] == ("masked.npy" if np.ma.isMaskedArray(array) else "npy")
    worker.load(folder)
    loaded = worker.lookup("array").fetch()
    assert type(loaded) is type(array) and loaded.tolist() == array.tolist()


@pytest.mark.parametrize("kind", UNUSUAL)
def test_numpy_reads_a_saved_array_of_an_unusual_kind(a, tmp_path, kind):
    demand_that_numpy_reads(UNUSUAL[kind], a, tmp_path / "saves")


@pytest.mark.parametrize("form", [np.asarray, np.ma.asarray], ids=["plain", "masked"])
def test_numpy_reads_the_4000_fields_of_a_saved_array(a, tmp_path, form):
    demand_that_numpy_reads(form(WIDE), a, tmp_path / "saves")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3866")
def test_a_saved_array_of_objects_is_an_npy_file(a, tmp_path):
    a.publish("tides", a.put(np.array(["ebb", None], object)))
    a.save(folder := tmp_path / "saves")
    (file,) = folder.glob("save-*/n*/*")
    demand(file.suffix == ".npy", file.name)
    assert np.load(file, allow_pickle=True).tolist() == ["ebb", None]
