"""Other libraries' arrays, as NumPy's and back again.

A put imports no library: a value can only be of one that is loaded. A fetch imports the one that
the array came from, and gives NumPy's array if that is missing or would change an element.

Saved values call `restore` and `set_writable_state` by name, and have `Origin.mark` in them.
"""

from __future__ import annotations

import contextlib
import functools
import importlib
import sys
import weakref
from typing import TYPE_CHECKING, Any, NamedTuple

from ._native import Buffer, Piece, retype_dlpack

if TYPE_CHECKING:
    from numpy.typing import NDArray

MARK = b"@"
# DLPack's name for it.
CPU = (1, 0)
# What NumPy and exporters raise for an array that DLPack can't pass between them.
DLPACK_ERRORS = AttributeError, BufferError, RuntimeError, TypeError, ValueError
NUMPYS_DTYPES = frozenset(
    "bool int8 int16 int32 int64 uint8 uint16 uint32 uint64 "
    "float16 float32 float64 complex64 complex128".split()
)
DLPACK_CODES = {"bfloat16": 4, "complex32": 5} | {
    f"float8_{name}": code
    for code, name in enumerate(
        "e3m4 e4m3 e4m3b11fnuz e4m3fn e4m3fnuz e5m2 e5m2fnuz e8m0fnu".split(), 7
    )
}
JAX_ALIGNMENT = 64
# Arrow pads each buffer to a multiple of this.
ARROW_PADDING = 64

# The classes, by `id`, that `reduce` need not look at again.
_no_arrays: dict[int, weakref.ref[type]] = {}


class Origin(NamedTuple):
    library: str
    dtype: str = ""
    """The library's name for a dtype that NumPy lacks. Such elements are stored as opaque."""
    traits: tuple[str, ...] = ()

    def mark(self) -> bytes:
        return MARK + ":".join([self.library, self.dtype, *self.traits]).rstrip(":").encode()

    @classmethod
    def read(cls, mark: bytes) -> Origin:
        library, *rest = mark.removeprefix(MARK).decode().split(":")
        return cls(library, "".join(rest[:1]), tuple(rest[1:]))

    def numpys_dtype(self, stored: Any) -> Any:
        """The package ml_dtypes teaches NumPy most of those that it lacks."""
        import numpy

        element = self.dtype and getattr(imported("ml_dtypes"), self.dtype, None)
        return numpy.dtype(element) if element else stored


def loaded(module: str, name: str) -> Any:
    """That class, for `issubclass`, or else none."""
    return getattr(sys.modules.get(module), name, ())


def imported(module: str) -> Any:
    try:
        return importlib.import_module(module)
    except ImportError:
        return None


def speaks_dlpack(cls: type) -> bool:
    """A handle does too, but is stored as itself."""
    return hasattr(cls, "__dlpack__") and package_of(cls) != "moorings"


def package_of(cls: type) -> str:
    return str(cls.__module__).partition(".")[0]


def take_apart(value: Any) -> tuple[NDArray[Any], Origin] | None:
    """The elements, on this host, of a value that speaks DLPack. None if there is more to it."""
    cls, package = type(value), package_of(type(value))
    if issubclass(cls, loaded("torch", "Tensor")):
        return from_torch(value)
    if package in ("jax", "jaxlib"):
        return from_jax(value)
    if cls is loaded("cupy", "ndarray"):
        return value.get(order="A"), Origin("numpy")
    with contextlib.suppress(*DLPACK_ERRORS):
        return from_any_library(value, package)
    return None


def from_any_library(value: Any, package: str) -> tuple[NDArray[Any], Origin] | None:
    library: Any = sys.modules.get(package)
    if hasattr(value, "__array_namespace__"):
        library = value.__array_namespace__()
    # A wrapper may answer with the library of what it wraps, and a script is no library.
    if package.startswith("__") or type(library.from_dlpack(value)) is not type(value):
        return None
    array = exported(value)
    return None if array is None else (array, Origin(library.__name__))


def from_torch(tensor: Any) -> tuple[NDArray[Any], Origin] | None:
    import numpy

    torch = sys.modules["torch"]
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or vars(tensor):
        return None
    if tensor.layout != torch.strided or tensor.is_quantized or tensor.is_nested or tensor.is_meta:
        return None
    traits = {"requires_grad": tensor.requires_grad, "parameter": type(tensor) is not torch.Tensor}
    plain = tensor.detach().cpu().resolve_conj().resolve_neg()
    if plain._is_zerotensor():  # Autograd's have no memory.
        plain = plain.clone()
    if (name := str(tensor.dtype).removeprefix("torch.")) in NUMPYS_DTYPES:
        # After `Tensor.numpy`, the program's tensor could never be resized.
        array, name = numpy.from_dlpack(plain), ""
    else:
        size = plain.element_size()
        array = numpy.from_dlpack(plain.view(getattr(torch, f"int{8 * size}"))).view(f"V{size}")
    return array, Origin("torch", name, tuple(each for each in traits if traits[each]))


def from_jax(value: Any) -> tuple[NDArray[Any], Origin]:
    import numpy

    array, name = numpy.asarray(value), ""
    if array.dtype.name not in NUMPYS_DTYPES:
        array, name = array.view(f"V{array.itemsize}"), array.dtype.name
    return array, Origin("jax", name, ("weak_type",) if value.weak_type else ())


def is_on_a_device(value: Any) -> bool:
    return hasattr(value, "__dlpack_device__") and value.__dlpack_device__()[0] != CPU[0]


class OnHost(NamedTuple):
    """Asks for a copy on the host, as NumPy itself can only from 2.1."""

    value: Any

    def __dlpack__(self, **options: Any) -> Any:
        return self.value.__dlpack__(**options | {"dl_device": CPU})


def exported(value: Any) -> NDArray[Any] | None:
    import numpy

    if issubclass(type(value), loaded("pyarrow", "Array")):
        types = sys.modules["pyarrow"].types
        if value.null_count or not (types.is_integer(value.type) or types.is_floating(value.type)):
            return None  # NumPy would ask a second time, in a way that Arrow warns of.
    with contextlib.suppress(*DLPACK_ERRORS):
        source: Any = OnHost(value) if is_on_a_device(value) else value
        return numpy.from_dlpack(source)
    return None


def restore(array: NDArray[Any], mark: bytes) -> Any:
    origin = Origin.read(mark)
    return put_together(array.view(origin.numpys_dtype(array.dtype)), origin)


def put_together(array: NDArray[Any], origin: Origin) -> Any:
    if origin.library == "numpy" or not (library := imported(origin.library)):
        return array
    convert = {"torch": to_torch, "jax": to_jax}.get(origin.library, to_any_library)
    return convert(library, array, origin)


def to_torch(torch: Any, array: NDArray[Any], origin: Origin) -> Any:
    if origin.dtype and not hasattr(torch, origin.dtype):
        return array
    own = array.copy() if min(array.strides, default=0) < 0 else writable(array)
    if origin.dtype:
        tensor = torch.from_numpy(own.view(f"i{own.itemsize}")).view(getattr(torch, origin.dtype))
    else:
        tensor = torch.from_numpy(own)
    if "parameter" in origin.traits:
        tensor = torch.nn.Parameter(tensor, requires_grad=False)
    return tensor.requires_grad_("requires_grad" in origin.traits)


def to_jax(jax: Any, array: NDArray[Any], origin: Origin) -> Any:
    is_unknown = origin.dtype and array.dtype.name != origin.dtype
    if is_unknown or jax.dtypes.canonicalize_dtype(array.dtype) != array.dtype:
        return array
    try:
        cpu = jax.local_devices(backend="cpu")[0]
    except RuntimeError:  # JAX_PLATFORMS leaves it out.
        return array
    with jax.ensure_compile_time_eval():
        is_dense = (
            array.size and array.flags.c_contiguous and array.ctypes.data % JAX_ALIGNMENT == 0
        )
        if is_dense and (not origin.dtype or origin.dtype in DLPACK_CODES):
            # `device_put` would keep the pin after the array has gone, until the next collection.
            result = jax.dlpack.from_dlpack(Exporter(array, origin.dtype))
        else:
            result = jax.device_put(array.copy(), cpu)
    # A committed array can't be used beside a GPU's. No public call undoes that without a copy.
    with contextlib.suppress(AttributeError, TypeError):
        kind = result.aval.update(weak_type="weak_type" in origin.traits)
        return type(result)(kind, result.sharding, [result], committed=False)
    return result


def to_any_library(library: Any, array: NDArray[Any], _origin: Origin) -> Any:
    with contextlib.suppress(*DLPACK_ERRORS):
        result = library.from_dlpack(writable(array))
        back = None if is_on_a_device(result) else exported(result)
        if back is not None and (back.shape, back.dtype) == (array.shape, array.dtype):
            return result
    return array


class Exporter(NamedTuple):
    """Lends a fetched array's private view, since not every library heeds a read-only mark."""

    array: NDArray[Any]
    dtype: str

    def __dlpack__(self, **options: Any) -> Any:
        own = writable(self.array)
        if self.dtype not in DLPACK_CODES:
            return own.__dlpack__(**options)
        capsule = own.view(f"u{own.itemsize}").__dlpack__(**options)
        retype_dlpack(capsule, DLPACK_CODES[self.dtype])
        return capsule

    def __dlpack_device__(self) -> tuple[int, int]:
        return CPU


def writable(array: NDArray[Any]) -> NDArray[Any]:
    """The same elements, in the private mapping of the fetch that gave them."""
    import numpy

    if array.flags.writeable:
        return array
    base: Any = array.base
    while isinstance(base, numpy.ndarray):
        base = base.base
    if not isinstance(base, Buffer | Piece) or not array.size:
        return array.copy("K")
    offset = array.ctypes.data - numpy.frombuffer(memoryview(base), "u1").ctypes.data
    memory: Any = base.writable()
    return numpy.ndarray(array.shape, array.dtype, memory, offset, array.strides)


def reduce(value: Any) -> Any:
    """How to pickle an object inside a value, if it is another library's array."""
    cls = type(value)
    if (key := id(cls)) in _no_arrays:
        return NotImplemented
    if issubclass(cls, loaded("pyarrow", "Array")):
        return reduce_arrow(value)
    if speaks_dlpack(cls):
        parts = take_apart(value)
        return (restore, (parts[0], parts[1].mark())) if parts else NotImplemented
    if issubclass(cls, (loaded("scipy.sparse", "sparray"), loaded("scipy.sparse", "spmatrix"))):
        return reduce_sparse(value)
    _no_arrays[key] = weakref.ref(cls, functools.partial(_no_arrays.pop, key))
    return NotImplemented


def reduce_arrow(array: Any) -> Any:
    """Arrow would pickle all that a slice was cut from. Tables are pickled as their arrays."""
    arrow = sys.modules["pyarrow"]
    with contextlib.suppress(arrow.ArrowNotImplementedError, arrow.ArrowTypeError):
        if (kind := str(array.type)) in ("string_view", "binary_view"):
            packed = array.cast("large_" + kind.removesuffix("_view"))
            array = arrow.concat_arrays([packed]).cast(array.type)
        elif array.get_total_buffer_size() > array.nbytes + ARROW_PADDING * len(array.buffers()):
            array = arrow.concat_arrays([array])
    return array.__reduce_ex__(5)


def reduce_sparse(matrix: Any) -> Any:
    """SciPy sorts a matrix's indices in place, even to sum it."""
    reduced = matrix.__reduce_ex__(5)
    if hasattr(matrix, "__setstate__") or len(reduced) != 5 or type(reduced[2]) is not dict:
        return reduced
    return *reduced, set_writable_state


def set_writable_state(matrix: Any, state: dict[str, Any]) -> None:
    import numpy

    def own(part: Any) -> Any:
        if type(part) is tuple:
            return tuple(map(own, part))
        return writable(part) if type(part) is numpy.ndarray else part

    vars(matrix).update({name: own(part) for name, part in state.items()})
