"""The arrays of SciPy, Arrow, PyTorch and JAX. Most cases for the last two are in tensors.py."""

import subprocess
import threading

import numpy as np
import pyarrow as pa
import pytest
from scipy import sparse

from support import ROOT, copied_bytes, demand, installed_tool, script


def test_arrays_of_pytorch_and_jax(tmp_path):
    python = installed_tool("libraries") / "bin" / "python"
    words = [python, "-m", "pytest", f"--basetemp={tmp_path}/t", "tests/values/tensors.py"]
    assert subprocess.run(words, cwd=ROOT).returncode == 0


def test_a_put_and_a_fetch_import_no_other_library(cluster):
    source = """
        import sys, fractions, numpy, moorings
        moorings.connect(sys.argv[1]).put([numpy.ones(3), fractions.Fraction(1)]).fetch()
        assert not {"scipy", "pyarrow"} & set(sys.modules)
    """
    with script(source, cluster.nodes[0].address) as program:
        assert program.wait(120) == 0


def test_sparse_arrays_are_read_in_place_and_can_sort_themselves(a):
    step = sparse.diags_array([1.0, 4.0, 1.0], offsets=[-1, 0, 1], shape=(9000, 9000)).tocsr()
    total = (step @ step).sum()
    for kind in "csr_array csr_matrix csc_array bsr_array coo_array dia_array".split():
        handle = a.put({"product": getattr(sparse, kind)(step @ step)})
        for _ in range(2):
            product = handle.fetch()["product"]
            assert copied_bytes(product.data.ctypes.data) == 0
            assert (type(product).__name__, product.sum()) == (kind, total)
            product *= 2
    for slow in step.tolil(), step.todok():
        assert a.put(slow).fetch().sum() == step.sum()


def test_a_slice_of_an_arrow_table_stores_only_its_rows(a):
    numbers = range(50_000)
    words = [f"the station with number {number}" if number % 3 else None for number in numbers]
    table = pa.table(
        {
            "depth": np.arange(50_000.0),
            "wet": [number % 5 == 0 for number in numbers],
            "name": words,
            "view": pa.array(words, pa.string_view()),
            "casts": [[{"at": number}] * (number % 3) for number in numbers],
            "basin": pa.array(["Arctic", "Indian"] * 25_000).dictionary_encode(),
        }
    )
    for rows in table.slice(0, 10), table.slice(1003, 10), table.slice(7, 0):
        chunks = [chunk for column in rows.columns for chunk in column.chunks]
        for part in rows, *rows.to_batches(), *rows.columns, *chunks:
            handle = a.put(part)
            assert handle.fetch().equals(part) and handle.nbytes < 5000
    depths = a.put(table).fetch()["depth"].chunk(0)
    assert copied_bytes(depths.buffers()[1].address) == 0


class Field:
    """A program's own class, which no library can make from its elements."""

    def __init__(self, array, note):
        self.array, self.note = array, note

    def __dlpack__(self, **options):
        return self.array.__dlpack__(**options)

    def __dlpack_device__(self):
        return self.array.__dlpack_device__()


class OnDevice(Field):
    def __dlpack__(self, *, dl_device=None, **options):
        assert dl_device == (1, 0)
        return self.array.copy().__dlpack__(**options)

    def __dlpack_device__(self):
        return 2, 0


def test_a_programs_own_class_that_speaks_dlpack_has_a_shape_and_parts(a):
    grid = np.arange(12).reshape(3, 4)
    handles = [
        a.put(it) for it in (Field(grid, "K"), Field(grid, threading.Lock()), OnDevice(grid, ""))
    ]
    for handle in handles:
        assert (handle.shape, handle.dtype) == (grid.shape, grid.dtype)
        assert np.array_equal(handle, grid) and np.array_equal(handle[1], grid[1])
    assert [type(handle.fetch()) for handle in handles] == [Field, np.ndarray, np.ndarray]
    assert handles[0].fetch().note == "K"


# Bug 3539: a fetched `coo_matrix` is read-only.
def test_a_fetched_coo_matrix_can_be_written(start, connect):
    worker = connect(start(2, memory="64MiB").nodes[0])
    matrix = worker.put(sparse.coo_matrix(np.eye(9))).fetch()
    try:
        matrix *= 2
    except ValueError as error:
        demand(False, repr(error))
    assert matrix.sum() == 18


# Bug 3822: a tensor can't be fetched inside `torch.vmap` or `torch.func.grad`.

FETCH_IN_A_TRANSFORM = """
import sys, moorings, torch
put = moorings.connect(sys.argv[1]).put
weights, trained = put(torch.ones(4)), put(torch.nn.Parameter(torch.ones(4)))
tracked = put(torch.ones(9000, requires_grad=True))

def loss(x):
    return (x * weights.fetch() * trained.fetch() * tracked.fetch()[:4]).sum()

rows = torch.ones(2, 4)
try:
    losses = map(loss, rows) if sys.argv[2] == "True" else torch.vmap(loss)(rows)
    assert list(losses) == [4, 4]
    assert torch.func.grad(loss)(rows[0]).tolist() == [1] * 4
except RuntimeError as error:
    print(error)
"""


def scene(cluster, control=False):
    python = installed_tool("libraries") / "bin" / "python"
    words = [python, "-c", FETCH_IN_A_TRANSFORM, cluster.nodes[0].address, str(control)]
    return subprocess.check_output(words, cwd=ROOT / "python", text=True, timeout=100).strip()


def test_a_tensor_can_be_fetched_inside_vmap(cluster):
    wrong = scene(cluster)
    demand(not wrong, wrong)


# Bug 3533: a tensor loses `channels_last`, and a fused optimizer then trains wrongly.

CHANNELS_LAST = """
import sys, moorings, torch

def make():
    model = torch.nn.Conv2d(8, 8, 3).to(memory_format=getattr(torch, sys.argv[2]))
    return model, torch.optim.Adam(model.parameters(), fused=True)

def train(model, optimizer):
    for _ in range(5):
        optimizer.zero_grad()
        (loss := model(batch).square().sum()).backward()
        optimizer.step()
    return loss.item()

torch.manual_seed(0)
torch.set_num_threads(1)
batch, first, second = torch.randn(2, 8, 9, 9), make(), make()
train(*first)
checkpoint = moorings.connect(sys.argv[1]).put([part.state_dict() for part in first])
for part, state in zip(second, checkpoint.fetch()):
    part.load_state_dict(state)
print(train(*first), train(*second))
"""


def test_training_goes_on_unchanged_from_a_checkpoint_in_channels_last(start, connect):
    python = installed_tool("libraries") / "bin" / "python"
    address = start(2, memory="64MiB").nodes[0].address
    words = [python, "-c", CHANNELS_LAST, address, "channels_last"]
    unbroken, restored = map(float, subprocess.check_output(words).split())
    demand(restored == unbroken, f"the loss is {restored}, and not {unbroken}")


@pytest.mark.parametrize("parameters", [{}, {"mu": 15, "sigma": 2}])
def test_a_normal_distribution_of_scipys_keeps_its_class_and_its_numbers(a, parameters):
    from scipy import stats

    prior = stats.Normal(**parameters)
    for got in a.put(prior).fetch(), a.loads(a.dumps([prior]))[0]:
        assert (type(got), got.mean(), got.cdf(14)) == (type(prior), prior.mean(), prior.cdf(14))
