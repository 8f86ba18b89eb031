"""One of each form that a save can hold. Every release must load the committed saves.

Never write one of those again. For a new form or version, add one with
`moorings run --hosts 2 python sample_save.py DIR PYTHON`, where PYTHON has PyTorch and JAX.
If no form is new, load the last one and save it twice, as was done for version 3.
"""

import datetime
import re
import shutil
import subprocess
import sys
import tempfile
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import moorings

VERSION_1 = Path(__file__).parents[1] / "saves" / "version-1"
VERSION_2 = VERSION_1.with_name("version-2")
VERSION_3 = VERSION_1.with_name("version-3")
# Whole directories. The run's manifests are from before `doubted`.
IN_DOUBT = VERSION_1.with_name("version-3-in-doubt")
RUN = VERSION_1.with_name("version-3-run")
SALVAGED = VERSION_1.with_name("version-3-salvaged")
# One name, for a list of handles to `TEXTS`.
TEXTS_SAVE, TEXTS = VERSION_1.with_name("version-3-texts"), ["sjø", "", "tide" * 20]
# What `publish_step` publishes.
STEP_SAVE = VERSION_1.with_name("version-3-step")
PLAIN = {"none": None, "truth": (True, False), 7: [-(2**63), 0.25, "sjø", b"\0\xff"]}
BEYOND_PLAIN = [np.float32(1.5), datetime.date(1999, 12, 31), {1, 2}, range(3), slice(1, None)]


def edit_manifest(file, pattern, replacement):
    line, rest = file.read_bytes().split(b"\n", 1)
    rest, count = re.subn(pattern, replacement, rest)
    file.write_bytes(re.sub(rb"\d+,$", b"%d,\n" % zlib.crc32(rest), line) + rest)
    return count


def turn_into_version_1(save):
    (save / "outline.json").unlink()
    rest = (save / "manifest.json").read_bytes().split(b"\n", 2)[2]
    line = b'{"format": "moorings-save", "version": 1, "crc32": %d,\n' % zlib.crc32(rest)
    (save / "manifest.json").write_bytes(line + rest)


def arrays():
    """Those that a `.npy` header describes in full."""
    grid = np.arange(24).reshape(2, 3, 4)
    dtypes = "f8", ">f4", "i2", "u1", "?", "c16", "M8[D]", "m8[25ms]", "S3", "U2"
    shapes = [np.asfortranarray(grid), np.array(2.5), np.zeros((0, 3)), np.arange(5)]
    return [grid.astype(dtype) for dtype in dtypes] + shapes


def records():
    return np.array(
        [(1, [2.5, 3.5]), (4, [5.5, 6.5])], np.dtype([("day", "i4"), ("uv", "f8", 2)], align=True)
    )


def masked():
    return np.ma.masked_array([[1.0, 2.0], [3.0, 4.0]], [[0, 1], [0, 0]], fill_value=-999)


def publish(worker):
    put = worker.put
    worker.publish("plain", PLAIN)
    worker.publish("beyond plain", BEYOND_PLAIN)
    worker.publish("arrays", list(map(put, arrays())))
    worker.publish("other arrays", [put(records()), put(masked())])
    worker.publish("bytes", [put(b"tide"), put(b"")])
    draft = worker.create(3, "i4")
    draft.array[:] = 1, 2, 3
    worker.publish("draft", draft.seal())

    shared, carried = put(np.arange(6.0)), put(np.arange(3))
    carried.fetch()
    carried_container = put([shared])
    carried_container.fetch()
    assert carried.carried and carried_container.carried
    inner = put([shared, carried, carried_container, shared])
    outer = put({"inner": inner, "plain": PLAIN, "grid": arrays()[10], "masked": masked()})
    worker.publish("nest/outer", {"outer": outer, "shared": shared, "carried": carried})
    worker.publish("nest/pickled", (np.arange(4), shared, put(np.float64(2))))

    tiles = [((0, 0), put(np.ones((2, 1)))), ((1, 1), put(np.full((1, 2), 2.0)))]
    field = moorings.GlobalArray((2, 3), tiles, fill_value=-1)
    worker.publish("global", field)
    worker.publish("global/put", put(field))


def assert_same(found, array):
    assert (found.dtype, found.shape) == (array.dtype, array.shape)
    assert np.isfortran(found) == np.isfortran(array) and np.array_equal(found, array)


def assert_masked(found):
    assert found.tolist() == [[1, None], [3, 4]] and found.fill_value == -999


def check(worker):
    look = worker.lookup
    assert repr(look("plain")) == repr(PLAIN)
    assert repr(look("beyond plain")) == repr(BEYOND_PLAIN)
    for handle, array in zip(look("arrays"), arrays(), strict=True):
        assert (handle.dtype, handle.shape) == (array.dtype, array.shape)
        assert_same(handle.fetch(), array)
    assert_same(look("other arrays")[0].fetch(), records())
    assert_masked(look("other arrays")[1].fetch())
    assert worker.fetch_many(look("bytes")) == [b"tide", b""]
    assert_same(look("draft").fetch(), np.array([1, 2, 3], "i4"))

    top, (array, shared, scalar) = look("nest/outer"), look("nest/pickled")
    outer = top["outer"].fetch()
    first, carried, container, last = outer["inner"].fetch()
    assert shared == top["shared"] == first == last == container.fetch()[0]
    assert carried == top["carried"] and carried != shared
    assert_same(shared.fetch(), np.arange(6.0))
    assert_same(carried.fetch(), np.arange(3))
    assert_same(array, np.arange(4))
    assert_same(outer["grid"], arrays()[10])
    assert_masked(outer["masked"])
    assert outer["plain"] == PLAIN and repr(scalar.fetch()) == repr(np.float64(2))

    for field in look("global"), look("global/put").fetch():
        assert field[:].tolist() == [[1, -1, -1], [1, 2, 2]]


def publish_step(worker, other):
    """The fields of a team's step, whose tiles are only parts of their ranks' values."""
    teams = [moorings.Team(it, [worker.id, other.id]) for it in (worker, other)]

    def write(team):
        own = np.asarray(np.arange(12.0).reshape(4, 3)[2 * team.rank :][:2], order="CF"[team.rank])
        fields = {
            "ice": moorings.Tile(np.array([team.rank + 1], ">i2"), 2 * team.rank, 3, fill_value=-1),
            "sst": moorings.Tile(own, (2 * team.rank, 0), (4, 3)),
            "land": moorings.Tile(np.zeros(0, "u1"), 0, 2, fill_value=9),
        }
        with team.writer("stream", cursors=["out"]) as out:
            out.write(fields)

    with ThreadPoolExecutor() as pool:
        list(pool.map(write, teams))
    with worker.reader("stream", cursor="out") as reader, reader.read() as item:
        worker.publish("step", item.body)
        worker.publish("step/pickled", (np.arange(2), item.body))
        worker.publish("step/put", worker.put(item.body))
    worker.unpublish("stream")


def check_step(worker):
    look = worker.lookup
    for body in look("step"), look("step/pickled")[1], look("step/put").fetch():
        assert_same(body["ice"][:], np.array([1, -1, 2], ">i2"))
        assert_same(body["sst"][:], np.asfortranarray(np.arange(12.0).reshape(4, 3)))
        assert_same(body["land"][:], np.array([9, 9], "u1"))


def publish_tensors():
    import jax.numpy as jnp
    import torch

    tensor, other = torch.tensor([1.0, 2.0], requires_grad=True), jnp.array([1.0, 2.0])
    inside = {"torch": tensor, "jax": other}
    worker = moorings.connect()
    values = tensor, other, tensor.detach().bfloat16(), inside
    worker.publish("libraries", list(map(worker.put, values)))


def check_without_other_libraries(worker):
    tensor, other, short, inside = worker.fetch_many(worker.lookup("libraries"))
    for array in tensor, other, inside["torch"], inside["jax"]:
        assert_same(array, np.array([1, 2], "f4"))
    assert short.tobytes() == bytes.fromhex("803f 0040")
    assert_same(worker.lookup("sparse").fetch().toarray(), np.eye(2))


if __name__ == "__main__":
    import scipy.sparse

    with moorings.connect() as worker, tempfile.TemporaryDirectory() as folder:
        publish(worker)
        worker.publish("sparse", worker.put(scipy.sparse.csr_array(np.eye(2))))
        words = sys.argv[2], "-Bc", "import sample_save; sample_save.publish_tensors()"
        subprocess.run(words, cwd=Path(__file__).parent, check=True)
        worker.save(folder)
        worker.save(folder)  # So that it has an ancestor.
        shutil.copytree(f"{folder}/save-000002", sys.argv[1])
