"""Other libraries' arrays, as NumPy's and back again.

A put imports no library: a value can only be of one that is loaded. A fetch imports the one that
the array came from, and gives NumPy's array if that is missing or would change an element.

Saved values call `restore` and `set_writable_state` by name, and have `Origin.mark` in them.
"""

from __future__ import annotations

import importlib
import sys
from array import ArrayType
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from ._core import _signals
from ._native import Buffer, Piece, retype_dlpack
from .errors import Refused

if TYPE_CHECKING:
    from collections.abc import Callable

    from numpy.typing import NDArray

MARK = b"@"
AXIS = "axis="
# A tensor's axes from the slowest to the fastest, if that is neither C's order nor Fortran's.
LAID = "laid="
# DLPack's name for it.
CPU = (1, 0)
# Sequences that have no arrays in them.
_READ_WHOLE = (str, bytes, bytearray, memoryview, ArrayType, range)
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
# A tensor can grow only in PyTorch's own memory, so one that is cheap to copy is moved there.
MOST_RESIZABLE_BYTES = 16 << 10
# Arrow pads each buffer to a multiple of this.
ARROW_PADDING = 64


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

    @property
    def axes(self) -> list[str]:
        """A named tensor's names, which are empty for axes that have none."""
        return [each.removeprefix(AXIS) for each in self.traits if each.startswith(AXIS)]

    @property
    def laid(self) -> list[int]:
        traits = (each.removeprefix(LAID) for each in self.traits if each.startswith(LAID))
        return [int(axis) for each in traits for axis in each.split(",")]

    def laid_as(self, array: NDArray[Any]) -> Origin:
        """PyTorch's fused optimizers pair two tensors' elements as they lie in memory."""
        axes = sorted(range(array.ndim), key=lambda axis: -array.strides[axis])
        if array.flags.forc or not array.transpose(axes).flags.c_contiguous:
            return self
        return self._replace(traits=(*self.traits, LAID + ",".join(map(str, axes))))

    def with_axes(self, names: Sequence[str | None]) -> Origin:
        others = (each for each in self.traits if not each.startswith(AXIS))
        axes = (AXIS + (name or "") for name in names if any(names))
        return self._replace(traits=(*others, *axes))

    def of_part(self, index: tuple[Any, ...]) -> Origin:
        """For a basic index that has an ellipsis."""
        if laid := [each for each in self.traits if each.startswith(LAID)]:
            others = tuple(each for each in self.traits if each not in laid)
            return self._replace(traits=others).of_part(index)
        if not (axes := self.axes):
            return self
        at, skipped = index.index(...), len(axes) + 1 - sum(part is not None for part in index)
        parts, names = [*index[:at], *[slice(None)] * skipped, *index[at + 1 :]], iter(axes)
        named = [(part, None if part is None else next(names)) for part in parts]
        return self.with_axes([name for part, name in named if not isinstance(part, int)])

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


def to_numpy(value: Any) -> NDArray[Any]:
    """Any object's elements, as its own library has them, and with their mask if they have one.

    It may be a view. All that needs an object's elements asks here, since `numpy.asarray` drops
    masks, and DLPack gives memory that need not be what the object means.
    """
    import numpy

    if isinstance(value, numpy.ndarray):
        return value
    if isinstance(value, loaded("torch", "Tensor")):
        return tensor_to_numpy(value)
    if isinstance(value, (loaded("xarray", "DataArray"), loaded("xarray", "Variable"))):
        return to_numpy(value.data)
    if isinstance(value, loaded("dask.array", "Array")):
        return to_numpy(value.compute())
    has_rows = isinstance(value, Sequence) and not isinstance(value, _READ_WHOLE)
    if has_rows and not hasattr(value, "__array__") and not all(map(numpy.isscalar, value)):
        rows = [*map(to_numpy, value)]
        return numpy.ma.stack(rows) if any(map(numpy.ma.isMaskedArray, rows)) else numpy.array(rows)
    if speaks_dlpack(type(value)) and (is_on_a_device(value) or not hasattr(value, "__array__")):
        if (array := exported(value)) is not None:
            return array
    return numpy.asanyarray(value)


def take_apart(value: Any) -> tuple[NDArray[Any], Origin] | None:
    """The elements, on this host, of a value that speaks DLPack. None if there is more to it."""
    cls, package = type(value), package_of(type(value))
    if issubclass(cls, loaded("torch", "Tensor")):
        return from_torch(value)
    if package in ("jax", "jaxlib"):
        return from_jax(value)
    if cls is loaded("cupy", "ndarray"):
        return value.get(order="A"), Origin("numpy")
    with _signals.suppress(*DLPACK_ERRORS):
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
    if not is_exactly_torchs(tensor) or vars(tensor) or not is_dense(tensor):
        return None
    elements, origin = memory_of(tensor), dtype_and_origin(tensor)[1]
    return elements, origin.laid_as(elements).with_axes(getattr(tensor, "names", ()))


def is_exactly_torchs(tensor: Any) -> bool:
    torch = sys.modules["torch"]
    return type(tensor) in (torch.Tensor, torch.nn.Parameter)


def is_dense(tensor: Any) -> bool:
    """Whether it has a shape, and one element of its dtype at each place in that."""
    torch = sys.modules["torch"]
    if torch.nn.parameter.is_lazy(tensor) or tensor.layout != torch.strided:
        return False
    return not (tensor.is_quantized or tensor.is_nested or tensor.is_meta)


def dtype_and_origin(tensor: Any) -> tuple[Any, Origin]:
    """The dtype is that in which its elements are stored."""
    import numpy

    is_parameter = type(tensor) is sys.modules["torch"].nn.Parameter
    has = {"requires_grad": tensor.requires_grad, "parameter": is_parameter}
    traits = tuple(each for each in has if has[each])
    if (name := str(tensor.dtype).removeprefix("torch.")) in NUMPYS_DTYPES:
        return numpy.dtype(name), Origin("torch", "", traits)
    return numpy.dtype(f"V{tensor.dtype.itemsize}"), Origin("torch", name, traits)


def memory_of(tensor: Any) -> NDArray[Any]:
    """The elements of a dense tensor, as they are stored."""
    import numpy

    torch, (dtype, origin) = sys.modules["torch"], dtype_and_origin(tensor)
    try:
        plain = tensor.rename(None) if any(getattr(tensor, "names", ())) else tensor
        plain = plain.detach().cpu().resolve_conj().resolve_neg()
        if origin.dtype:
            plain = plain.view(getattr(torch, f"int{8 * dtype.itemsize}"))
        if not is_exactly_torchs(tensor):
            array = plain.numpy()  # Only a subclass itself knows where its elements are.
        else:
            # After `Tensor.numpy`, the program's tensor could never be resized.
            # Autograd's zeros have no memory.
            array = exported(plain.clone() if plain._is_zerotensor() else plain)
        if array is not None:
            return numpy.asanyarray(array).view(dtype)
        why = "it has no memory of its own"
    except DLPACK_ERRORS as error:
        why = str(error)
    raise Refused(
        f"this {type(tensor).__name__} does not give its elements ({why}); use a plain tensor"
    )


def tensor_to_numpy(tensor: Any) -> NDArray[Any]:
    if not is_dense(tensor):
        raise Refused(f"this {type(tensor).__name__} is not dense; use a plain tensor")
    stored, origin = dtype_and_origin(tensor)
    return memory_of(tensor).view(origin.numpys_dtype(stored))


def from_jax(value: Any) -> tuple[NDArray[Any], Origin]:
    import numpy

    array, name = numpy.asarray(value), ""
    if array.dtype.name not in NUMPYS_DTYPES:
        array, name = array.view(f"V{array.itemsize}"), array.dtype.name
    return array, Origin("jax", name, ("weak_type",) if value.weak_type else ())


def is_on_a_device(value: Any) -> bool:
    with _signals.suppress(*DLPACK_ERRORS):  # One of JAX's that is on several has no answer.
        return bool(value.__dlpack_device__()[0] != CPU[0])
    return False


class OnHost(NamedTuple):
    """Asks for a copy on the host, as NumPy itself can only from 2.1."""

    value: Any

    def __dlpack__(self, **options: Any) -> Any:
        return self.value.__dlpack__(**options | {"dl_device": CPU})


def exported(value: Any) -> NDArray[Any] | None:
    import numpy

    if isinstance(value, loaded("pyarrow", "Array")):
        types = sys.modules["pyarrow"].types
        if value.null_count or not (types.is_integer(value.type) or types.is_floating(value.type)):
            return None  # NumPy would ask a second time, in a way that Arrow warns of.
    with _signals.suppress(*DLPACK_ERRORS):
        source: Any = OnHost(value) if is_on_a_device(value) else value
        array = numpy.from_dlpack(source)
        # For an object that has no memory of its own, NumPy allocates some and leaves it unwritten.
        return None if array.flags.owndata and array.size else array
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
    if axes := origin.laid:
        array = array.transpose(axes).copy().transpose([*map(axes.index, range(len(axes)))])
    own = array.copy() if min(array.strides, default=0) < 0 else writable(array)
    tensor = torch.from_numpy(own.view(f"i{own.itemsize}") if origin.dtype else own)
    if array.nbytes <= MOST_RESIZABLE_BYTES:
        tensor = tensor.clone()  # Before it has its dtype, since PyTorch can't copy some.
    if origin.dtype:
        tensor = tensor.view(getattr(torch, origin.dtype))
    if origin.axes and hasattr(tensor, "rename_"):
        tensor.rename_(*(name or None for name in origin.axes))
    if "parameter" in origin.traits:
        tensor = torch.nn.Parameter(tensor, requires_grad=False)
    if "requires_grad" in origin.traits:
        tensor.requires_grad = True  # Its transforms, such as `vmap`, forbid `requires_grad_`.
    return tensor


def to_jax(jax: Any, array: NDArray[Any], origin: Origin) -> Any:
    is_unknown = origin.dtype and array.dtype.name != origin.dtype
    if is_unknown or jax.dtypes.canonicalize_dtype(array.dtype) != array.dtype:
        return array
    try:
        cpu = jax.local_devices(backend="cpu")[0]
    except RuntimeError:  # JAX_PLATFORMS leaves it out.
        return array
    with jax.ensure_compile_time_eval():
        is_aligned = (
            array.size and array.flags.c_contiguous and array.ctypes.data % JAX_ALIGNMENT == 0
        )
        if is_aligned and (not origin.dtype or origin.dtype in DLPACK_CODES):
            # `device_put` would keep the pin after the array has gone, until the next collection.
            result = jax.dlpack.from_dlpack(Exporter(array, origin.dtype))
        else:
            result = jax.device_put(array.copy(), cpu)
    # A committed array can't be used beside a GPU's. No public call undoes that without a copy.
    with _signals.suppress(AttributeError, TypeError):
        kind = result.aval.update(weak_type="weak_type" in origin.traits)
        return type(result)(kind, result.sharding, [result], committed=False)
    return result


def to_any_library(library: Any, array: NDArray[Any], _origin: Origin) -> Any:
    with _signals.suppress(*DLPACK_ERRORS):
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


def reducer_for(cls: type) -> Callable[[Any], Any] | None:
    """How to pickle its instances inside a value, if they are another library's arrays."""
    if issubclass(cls, loaded("pyarrow", "Array")):
        return reduce_arrow
    if speaks_dlpack(cls):
        return reduce_exporter
    if issubclass(cls, (loaded("scipy.sparse", "sparray"), loaded("scipy.sparse", "spmatrix"))):
        return reduce_sparse
    return None


def reduce_exporter(value: Any) -> Any:
    parts = take_apart(value)
    return (restore, (parts[0], parts[1].mark())) if parts else NotImplemented


def reduce_storage(storage: Any) -> Any:
    """PyTorch can't load its own pickle of this, which `uint16` and its other newer dtypes use."""
    torch = sys.modules["torch"]
    return torch.TypedStorage(wrap_storage=storage, dtype=torch.uint8, _internal=True).__reduce__()


def reduce_arrow(array: Any) -> Any:
    """Arrow would pickle all that a slice was cut from. Tables are pickled as their arrays."""
    arrow = sys.modules["pyarrow"]
    with _signals.suppress(arrow.ArrowNotImplementedError, arrow.ArrowTypeError):
        if (kind := str(array.type)) in ("string_view", "binary_view"):
            packed = array.cast("large_" + kind.removesuffix("_view"))
            array = arrow.concat_arrays([packed]).cast(array.type)
        elif array.get_total_buffer_size() > array.nbytes + ARROW_PADDING * len(array.buffers()):
            array = arrow.concat_arrays([array])
    return array.__reduce_ex__(5)


def reduce_sparse(matrix: Any) -> Any:
    """SciPy sorts a matrix's indices in place, even to sum it."""
    reduced = matrix.__reduce_ex__(5)
    if len(reduced) != 5 or type(reduced[2]) is not dict:
        return reduced
    return *reduced, set_writable_state


def set_writable_state(matrix: Any, state: dict[str, Any]) -> None:
    import numpy

    def own(part: Any) -> Any:
        if type(part) is tuple:
            return tuple(map(own, part))
        return writable(part) if type(part) is numpy.ndarray else part

    set_state = getattr(matrix, "__setstate__", None) or vars(matrix).update
    set_state({name: own(part) for name, part in state.items()})
