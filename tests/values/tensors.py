"""PyTorch's and JAX's arrays. test_libraries.py runs this file, in a Python that has them."""

import asyncio
import itertools
import os
import random

import array_api_strict as strict
import jax
import jax.numpy as jnp
import numpy as np
import pytest
import torch

import moorings
import moorings.aio
from support import MB, await_stats, copied_bytes, script
from support.every_way import Drawn, check_every_way

jax.config.update("jax_num_cpu_devices", 2)
pytestmark = pytest.mark.filterwarnings("error:.*not writable")

GRID = torch.arange(60_000.0).reshape(30, 40, 50)
WAVES = torch.complex(GRID, -GRID)
TENSORS = {
    "plain": GRID,
    "one row": GRID[3],
    "gaps": GRID[:, ::7, 1],
    "transposed": GRID[0].T,
    "permuted": GRID.permute(1, 0, 2),
    "expanded": GRID[0, 0].expand(4, 50),
    "no dimensions": GRID[1, 2, 3],
    "empty": GRID[:0],
    "conjugate": WAVES.conj(),
    "negated": WAVES.conj().imag,
    "a leaf": GRID.clone().requires_grad_(),
    "in a graph": GRID.clone().requires_grad_() * 2,
    "a parameter": torch.nn.Parameter(GRID),
    "a frozen parameter": torch.nn.Parameter(GRID, requires_grad=False),
    "bfloat16 with gaps": GRID.bfloat16()[::2, :, 3].T,
    "one bfloat16": GRID.bfloat16()[0, 0, 3],
    **{
        name: (GRID % 7).to(getattr(torch, name))
        for name in "bool uint8 uint32 int64 float16 bfloat16 float8_e5m2 float64".split()
    },
}


@pytest.fixture(scope="module")
def workers():
    with moorings.LocalCluster(2, copies=1, memory=512 * MB) as cluster:
        yield [moorings.connect(node.address) for node in cluster.nodes]


@pytest.fixture
def put(workers):
    """Gives a handle on a host that does not have the value yet."""
    near, far = workers

    def put(value):
        near.send(far, near.put(value))
        return far.recv(timeout=60).body

    return put


def contents(tensor):
    return type(tensor), tensor.dtype, tensor.shape, tensor.requires_grad, tensor.tolist()


@pytest.mark.parametrize("name", TENSORS)
def test_a_tensor_is_stored_as_its_own_elements(put, name):
    tensor = TENSORS[name]
    handle, inside = put(tensor), put({"deep": [tensor]})
    assert (handle.shape, handle.nbytes) == (tensor.shape, tensor.nbytes)
    assert f"torch.{handle.dtype}" == str(tensor.dtype)
    assert inside.nbytes < tensor.nbytes + 1000
    for index in [1, np.s_[1:, ::3], (1,) * tensor.ndim] if tensor.numel() > 1 else [...]:
        assert contents(handle[index])[1:] == contents(tensor[index])[1:]
    assert contents(handle.fetch()) == contents(inside.fetch()["deep"][0]) == contents(tensor)
    assert np.asarray(handle).tolist() == torch.from_dlpack(handle).tolist() == tensor.tolist()


def test_a_part_of_a_tensor_can_be_reversed(put):
    assert put(GRID)[::-1].equal(GRID.flip(0))


def test_tensors_are_read_in_parts_and_as_tiles(workers, put):
    north, south = put(GRID[0]), put(jnp.asarray(GRID[1].numpy()))
    row, element = workers[1].fetch_parts([(north, 2), (south, (0, 1))])
    assert type(row) is np.ndarray and np.array_equal(row, GRID[0, 2])
    assert type(element) is np.float32 and element == 2001
    whole = moorings.GlobalArray((80, 50), [((0, 0), north), ((40, 0), south)])[...]
    assert type(whole) is np.ndarray and np.array_equal(whole, GRID[:2].reshape(80, 50))


WAYS_TO_A_TENSOR = {
    "fetch": (lambda tensor: tensor, lambda handle: handle.fetch()),
    "inside": (lambda tensor: [tensor], lambda handle: handle.fetch()[0]),
    "a part": (lambda tensor: tensor, lambda handle: handle[1:]),
    "DLPack": (np.asarray, torch.from_dlpack),
}


@pytest.mark.parametrize("way", WAYS_TO_A_TENSOR)
def test_a_tensor_is_not_copied_until_it_is_written_and_the_value_never_changes(workers, way):
    wrap, fetch = WAYS_TO_A_TENSOR[way]
    with workers[0].put(wrap(torch.ones(32 * MB))) as handle:
        tensor = fetch(handle)
        assert tensor.min() == 1 and copied_bytes(tensor.data_ptr()) == 0
        tensor[5] = 9
        assert tensor[5] == 9 and 0 < copied_bytes(tensor.data_ptr()) <= 2 * MB
        assert fetch(handle).max() == 1


def test_a_put_leaves_a_tensor_resizable(put):
    put(tensor := torch.ones(3))
    assert tensor.resize_(3000).shape == (3000,)


def test_a_fetched_model_learns_as_its_original_does(put):
    def loss_after_a_step(model):
        model(torch.ones(200)).sum().backward()
        with torch.no_grad():
            for weights in model.parameters():
                weights -= weights.grad / 100
        return model(torch.ones(200)).sum().item()

    model = torch.nn.Sequential(torch.nn.Linear(200, 200), torch.nn.Linear(200, 200))
    model[1].weight = model[0].weight
    handle = put(model)
    losses = [loss_after_a_step(handle.fetch()) for _ in range(2)]
    assert losses == pytest.approx([loss_after_a_step(model)] * 2, rel=1e-4)


class Labelled(torch.Tensor):
    pass


def test_a_tensor_that_is_more_than_its_elements_keeps_the_rest(put):
    noted = torch.ones(3)
    noted.unit = "K"
    assert put(noted).fetch().unit == put([noted]).fetch()[0].unit == "K"
    assert type(put(GRID.as_subclass(Labelled)).fetch()) is Labelled
    assert put(GRID[0].to_sparse()).fetch().to_dense().equal(GRID[0])
    assert put(torch.empty(3, device="meta")).fetch().is_meta


def with_unit(tensor):
    tensor.unit = "K"
    return tensor


class Wrapper(torch.Tensor):
    """It has no memory of its own, as a `DTensor` has none."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    def __new__(cls, inner):
        wrapper = cls._make_wrapper_subclass(cls, inner.shape, dtype=inner.dtype)
        wrapper.inner = inner
        return wrapper

    @classmethod
    def __torch_dispatch__(cls, call, types, args=(), kwargs=None):
        return cls(call(args[0].inner, *args[1:], **kwargs or {}))


NEWER_DTYPES = [torch.uint16, torch.uint64, torch.float8_e4m3fn]


@pytest.mark.parametrize("dtype", NEWER_DTYPES, ids=str)
def test_a_tensor_of_a_newer_dtype_can_be_in_a_body(workers, dtype):
    (near, far), levels = workers, torch.tensor([5, 10, 20]).to(dtype)[1:]
    near.publish("levels", {"levels": levels})
    near.send(far, levels)
    for arrived in far.recv(timeout=60).body, far.lookup("levels")["levels"]:
        assert contents(arrived) == contents(levels)


@pytest.mark.parametrize("dtype", NEWER_DTYPES, ids=str)
def test_a_tensor_of_a_newer_dtype_can_be_more_than_its_elements(put, dtype):
    plain = torch.tensor([5, 10, 20]).to(dtype)
    for tensor in torch.nn.Buffer(plain), plain.as_subclass(Labelled):
        assert contents(put([tensor]).fetch()[0]) == contents(tensor)
        handle = put(tensor)
        assert f"torch.{handle.dtype}" == str(dtype) and np.asarray(handle).tolist() == [5, 10, 20]


def test_a_tensor_with_no_memory_of_its_own_gives_its_elements_or_is_refused(workers, put):
    from torch.distributed._functional_collectives import AsyncCollectiveTensor

    assert np.asarray(put(AsyncCollectiveTensor(GRID[0]))).tolist() == GRID[0].tolist()
    handle = put(Wrapper(GRID[0]))
    assert handle.fetch().inner.equal(GRID[0])
    with pytest.raises(moorings.Refused, match="Wrapper"):
        np.asarray(handle)
    with pytest.raises(moorings.Refused, match="Wrapper"):
        moorings.Team(workers[0], [workers[0].id]).put_global(Wrapper(GRID[0]), (0, 0), (40, 50))


@pytest.mark.parametrize("wrap", [torch.nn.Buffer, lambda it: it.as_subclass(Labelled)])
def test_a_negated_view_that_is_more_than_its_elements_keeps_its_sign(put, wrap):
    for view in WAVES[0].conj().imag, WAVES[0].conj():
        assert np.asarray(put(wrap(view))).tolist() == view.tolist()


def test_a_parameter_with_an_attribute_has_a_shape_and_parts(put):
    handle = put(with_unit(torch.nn.Parameter(GRID[0])))
    assert (handle.shape, handle.dtype) == ((40, 50), "float32")
    assert handle[1].equal(GRID[0, 1]) and handle.fetch().unit == "K"


def test_a_tensor_of_one_element_is_a_position_only_where_pytorch_takes_it_for_one(put):
    handle = put(GRID)
    assert handle[torch.tensor(1)].equal(GRID[1])
    for index in [1], [[1]], True, [False], np.uint8(1):
        with pytest.raises(moorings.BadIndex):
            handle[torch.tensor(index)]


def test_the_parts_of_a_pickled_tensor_are_numpys_too(workers, put):
    (row,) = workers[1].fetch_parts([(put(torch.nn.Buffer(GRID[0])), np.s_[1, ::-1])])
    assert type(row) is np.ndarray and row.tolist() == GRID[0, 1].tolist()[::-1]


@pytest.mark.filterwarnings("ignore:Named tensors")
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_a_named_tensor_and_its_parts_keep_their_names(put, dtype):
    tensor = GRID.to(dtype).rename("depth", None, "lon")
    handle = put(tensor)
    assert handle.fetch().names == put([tensor]).fetch()[0].names == tensor.names
    for index in np.s_[1], np.s_[:, 1], np.s_[..., 1], np.s_[1, ..., ::2], np.s_[1, 2, 3]:
        assert handle[index].names == tensor[index].names
    assert handle[None, 1].names == (None, None, "lon")


@pytest.mark.xfail(strict=True, reason="bug 3090")
def test_a_large_fetched_tensor_can_grow(put):
    assert put(torch.ones(5000)).fetch(writable=True).resize_(6000)[4999] == 1


def test_a_fetched_model_can_resize_its_small_buffers(put):
    from torch.ao.quantization import PerChannelMinMaxObserver

    observer = put(PerChannelMinMaxObserver()).fetch()
    observer(GRID[0])
    assert observer.min_val.equal(GRID[0, :, 0])
    assert put(torch.ones(4096)).fetch().resize_(5000)[4095] == 1


def test_a_small_tensor_that_pytorch_cannot_copy_is_fetched(put):
    fetched = put(torch.arange(3).byte().view(torch.uint4)).fetch()
    assert fetched.dtype == torch.uint4 and fetched.view(torch.uint8).tolist() == [0, 1, 2]


class Field(np.ma.MaskedArray):
    pass


@pytest.mark.parametrize("cls", [np.ma.MaskedArray, Field])
@pytest.mark.parametrize("dtype", ["bfloat16", "M8[6h]"])
def test_a_masked_array_whose_default_fill_value_does_not_fit_is_read_back(workers, cls, dtype):
    array = cls(np.arange(3).astype(dtype), mask=[0, 1, 0])
    repr(array)  # This gives it that fill value.
    workers[0].publish("masked", [array, workers[0].put(array)])
    body, handle = workers[1].lookup("masked")
    for found in body, handle.fetch():
        assert type(found) is cls and found.tolist() == array.tolist()


def test_bfloat16_in_the_other_byte_order_keeps_its_numbers_and_spoils_no_others(workers):
    source = """
        import ml_dtypes, numpy as np, moorings
        worker, own = moorings.connect(), np.array([1.5, 2], ml_dtypes.bfloat16)
        swapped = own.byteswap().view(own.dtype.newbyteorder())
        for given in swapped, swapped.view([("sst", swapped.dtype)]):
            worker.send(worker, [given])
            lists = worker.recv(timeout=60).body, worker.put([given]).fetch()
            for found in worker.put(given).fetch(), lists[0][0], lists[1][0]:
                assert found.astype(float).tolist() == own.tolist() == [1.5, 2]
    """
    with script(source, env=os.environ | {"MOORINGS_NODE": workers[1].address}) as reader:
        assert reader.wait(120) == 0


@pytest.mark.parametrize("dtype", "bool int4 int32 bfloat16 float8_e5m2 float32 complex64".split())
def test_an_array_of_jax_is_stored_as_its_elements(put, dtype):
    array = (jnp.arange(6000) % 7).reshape(60, 100).astype(dtype)
    handle = put(array)
    assert (handle.shape, handle.dtype) == (array.shape, array.dtype)
    pairs = [(handle[index], array[index]) for index in (np.s_[::-2, 3:], (1, 2), np.s_[:0])]
    for got, expected in *pairs, (handle.fetch(), array), (put([array]).fetch()[0], array):
        assert isinstance(got, jax.Array) and got.dtype == dtype
        assert got.tolist() == expected.tolist()
    assert type(np.asarray(handle)) is np.ndarray


@pytest.mark.parametrize("wrap", [lambda array: array, lambda array: {"sst": array}])
def test_an_array_of_jax_is_read_in_place_until_it_goes(a, wrap):
    with a.put(wrap(jnp.ones(32 * MB))) as handle:
        (array,) = jax.tree.leaves(handle.fetch())
        assert copied_bytes(array.unsafe_buffer_pointer()) == 0
        assert jax.jit(lambda x: x + 1, donate_argnums=0)(array).min() == 2
        (array,) = jax.tree.leaves(handle.fetch())
    assert array.max() == 1
    del array
    await_stats(a, used_bytes=0)


def test_an_array_of_jax_computes_as_its_original_does(put):
    half, key = jnp.ones(3, "float16"), jax.random.key(7)
    assert (put(jnp.full(3, 2.0)).fetch() * half).dtype == "float16"
    assert jax.random.uniform(put(key).fetch()) == jax.random.uniform(key)
    handle, elsewhere = put(half), jax.device_put(half, jax.devices()[1])
    assert (handle.fetch() + elsewhere).tolist() == [2, 2, 2]
    assert jax.jit(lambda x: x + handle.fetch())(half).tolist() == [2, 2, 2]
    assert jnp.from_dlpack(handle).tolist() == [1, 1, 1]


def test_an_array_on_several_devices_is_stored_whole(put):
    mesh = jax.sharding.Mesh(jax.devices(), "x")
    spread = jax.device_put(jnp.arange(8), jax.NamedSharding(mesh, jax.P("x")))
    assert put(spread).fetch().tolist() == list(range(8))


def test_doubles_are_not_rounded_by_a_jax_without_them(put):
    with jax.enable_x64(True):
        thirds = jnp.ones(3, "float64") / 3
        handles = put(thirds), put([thirds])
        assert isinstance(handles[0].fetch(), jax.Array)
    for array in handles[0].fetch(), handles[1].fetch()[0]:
        assert type(array) is np.ndarray and array.tolist() == [1 / 3] * 3


def test_any_library_that_speaks_dlpack_gets_its_own_type(put):
    array = strict.reshape(strict.arange(60_000), (300, 200))[::2, :]
    handle = put(array)
    assert (handle.shape, handle.nbytes) == ((150, 200), 240_000)
    for fetched in handle[...], handle.fetch(), put([array]).fetch()[0]:
        assert type(fetched) is type(array) and strict.all(fetched == array)
        assert copied_bytes(np.from_dlpack(fetched).ctypes.data) == 0


def test_a_reader_without_the_library_gets_numpys_array(workers):
    arrays = [torch.arange(3), jnp.arange(3), strict.arange(3), torch.arange(3).bfloat16()]
    workers[0].publish("arrays", [workers[0].put(each) for each in [arrays, *arrays]])
    source = """
        import sys, numpy, moorings
        sys.modules.update(dict.fromkeys(["torch", "jax", "array_api_strict"]))
        together, *apart = (each.fetch() for each in moorings.connect().lookup("arrays"))
        for array in together + apart:
            assert type(array) is numpy.ndarray and array.tolist() == [0, 1, 2]
    """
    with script(source, env=os.environ | {"MOORINGS_NODE": workers[1].address}) as reader:
        assert reader.wait(120) == 0


def test_asyncio_puts_and_fetches_tensors(workers):
    async def main():
        async with await moorings.aio.connect(workers[0].address) as worker:
            handle = await worker.put(GRID)
            (await worker.fetch(handle)).zero_()
            assert (await worker.fetch_slab(handle, 2)).equal(GRID[2])
            assert isinstance(await worker.fetch(await worker.put_async(jnp.ones(3))), jax.Array)

    asyncio.run(main())


SHARED_DTYPES = """bool int8 int16 int32 uint8 uint16 uint32 float16 bfloat16 float32 complex64
    float8_e4m3fn float8_e5m2 float8_e4m3fnuz""".split()


def random_numbers(rng, dtype):
    shape = [rng.choice([0, 1, 2, 3, 5, 5, 24]) for _ in range(rng.randint(0, 3))]
    real, imaginary = np.random.default_rng(rng.getrandbits(32)).integers(0, 7, (2, *shape))
    return np.asarray(real + 1j * imaginary if "complex" in dtype else real)


def drawn_from_pytorch(rng):
    dtype = rng.choice([*SHARED_DTYPES, "uint64", "float64", "complex64", "complex128"])
    tensor = torch.tensor(random_numbers(rng, dtype)).to(getattr(torch, dtype))
    tensor = tensor.permute(rng.sample(range(tensor.ndim), tensor.ndim))
    tensor = tensor[tuple(slice(rng.randint(0, 1), None, rng.randint(1, 2)) for _ in tensor.shape)]
    if tensor.is_complex():
        tensor = rng.choice([tensor, tensor.conj(), tensor.conj().imag])
    if rng.random() < 0.2:
        tensor = tensor.expand(2, *tensor.shape)
    numpys = np.array(tensor.tolist(), str(tensor.dtype).removeprefix("torch.")).reshape(
        tensor.shape
    )
    parameter = torch.nn.Parameter(tensor, tensor.is_floating_point())
    given = rng.choice([tensor, parameter, torch.nn.Buffer(tensor), tensor.as_subclass(Labelled)])
    given = with_unit(given) if rng.random() < 0.3 else given
    return Drawn(given, numpys, lambda it: (contents(it), vars(it)))


def drawn_from_jax(rng):
    dtype = rng.choice([*SHARED_DTYPES, "int4"])
    array = jnp.asarray(random_numbers(rng, dtype), dtype)
    return Drawn(array, np.asarray(array), lambda it: (type(it), it.dtype, it.shape, it.tolist()))


@pytest.mark.parametrize("seed", range(4))
def test_every_way_in_and_out_gives_what_pytorch_or_jax_says(workers, tmp_path, seed):
    rng = random.Random(seed)
    draws = [drawn_from_pytorch] * 30 + [drawn_from_jax] * 10
    check_every_way(rng, [draw(rng) for draw in draws], *workers, tmp_path / "saves")


@pytest.mark.parametrize("dtype, most", [("4_e2m1fn", 6), ("6_e2m3fn", 7.5), ("6_e3m2fn", 28)])
def test_a_fill_value_beyond_a_small_float_is_refused(workers, dtype, most):
    tiles = [(0, workers[0].put(np.zeros(1, f"float{dtype}")))]
    for sign in 1, -1:
        assert moorings.GlobalArray(2, tiles, fill_value=sign * most * 1.01)[1] == sign * most
        with pytest.raises(moorings.Refused):
            moorings.GlobalArray(2, tiles, fill_value=sign * most * 1.3)


def test_a_dense_tensor_keeps_its_strides_in_any_order_of_its_axes(workers):
    for axes in itertools.permutations(range(4)):
        for side in 2, 200:
            tensor = torch.arange(60.0 * side).reshape(side, 3, 4, 5).permute(axes)
            handle = workers[0].put(tensor)
            for found in handle.fetch(), workers[0].put([tensor]).fetch()[0]:
                assert found.stride() == tensor.stride() and found.equal(tensor)
            assert handle[1].equal(tensor[1])
