"""Objects whose own pickles say where their numbers are, and not what they are.

A file may change or go, and a stored value may not. So those of xarray and Dask's arrays are read,
and come back as the same type. The others can't, and are refused. What reads only from the store
stays lazy, since its handles hold it. Nothing here imports a library, or is named by a pickle.
"""

from collections.abc import Callable
from typing import Any

from .._foreign import loaded, package_of
from ..errors import Refused

# Each class, by its module and name, and what to give Moorings in its place.
REFUSED = {
    ("zarr", "Array"): "array[...]",
    ("zarr", "AsyncArray"): "the array's elements",
    ("zarr", "Group"): "group[name][...]",
    ("zarr", "AsyncGroup"): "its arrays' elements",
    ("h5py", "HLObject"): "file[name][...]",
    ("netCDF4", "Variable"): "variable[...]",
    ("netCDF4", "Dataset"): "dataset[name][...]",
    ("pyarrow.dataset", "FileSystemDataset"): "dataset.to_table()",
    ("pyarrow.dataset", "FileFragment"): "fragment.to_table()",
    ("dask.dataframe", "DataFrame"): "frame.compute()",
    ("dask.dataframe", "Series"): "series.compute()",
    ("dask.dataframe", "Scalar"): "scalar.compute()",
    ("polars", "LazyFrame"): "frame.collect()",
    ("dask.bag", "Bag"): "bag.compute()",
    ("dask.bag", "Item"): "item.compute()",
}
# What a variable of xarray's may end in, and not be read. Dask's array has its own reducer.
NEED_NO_READING = (
    ("numpy", "ndarray"),
    ("xarray.core.indexing", "PandasIndexingAdapter"),
    ("xarray.core.indexing", "CoordinateTransformIndexingAdapter"),
    ("moorings.xarray", "StoredArray"),
    ("dask.array", "Array"),
)
# Dask names a layer of its graph for what made it.
STORED_LAYER, SELECTING_LAYERS = "moorings-", ("getitem-", "transpose-")


def reducer_for(cls: type) -> Callable[[Any], Any] | None:
    """None unless its instances may be lazy."""
    if issubclass(cls, loaded("xarray", "Variable")):
        return reduce_variable
    if any(issubclass(cls, loaded("xarray", it)) for it in ("Dataset", "DataArray", "DataTree")):
        return reduce_without_file
    if issubclass(cls, loaded("dask.array", "Array")):
        return reduce_dask_array
    return refuse if _remedy(cls) else None


def _remedy(cls: type) -> str | None:
    return next((way for name, way in REFUSED.items() if issubclass(cls, loaded(*name))), None)


def is_refused(value: Any) -> bool:
    return bool(_remedy(type(value))) and not _has_its_data(value)


def _has_its_data(value: Any) -> bool:
    """What is in memory is pickled with it."""
    if package_of(type(value)) == "zarr":
        return type(value.store).__name__ == "MemoryStore"
    if isinstance(value, loaded("pyarrow.dataset", "FileFragment")):
        return value.buffer is not None
    if type(value).__module__.startswith("dask.dataframe."):
        return all(map(_reads_no_file, value.expr.walk()))
    return False


def _reads_no_file(step: Any) -> bool:
    """Of a data frame's expression. A function of the program's may read one."""
    if not step.dependencies():
        return type(step).__name__ == "FromPandas"
    return not any(map(callable, step.operands))


def refusal(value: Any) -> str:
    cls = type(value)
    return (
        f"this {cls.__name__} of {package_of(cls)} only says where its data are, and they may "
        f"change or go; use {_remedy(cls)} for the data, or a path for the place"
    )


def refuse(value: Any) -> Any:
    if is_refused(value):
        raise Refused(refusal(value))
    return NotImplemented


def reduce_variable(variable: Any) -> Any:
    """Its array is a chain of wrappers that select and decode, which may end in anything."""
    array, wrapper = variable._data, loaded("xarray.core.indexing", "ExplicitlyIndexed")
    while not any(isinstance(array, loaded(*name)) for name in NEED_NO_READING):
        if not isinstance(array, wrapper) or package_of(type(array)) not in ("xarray", "moorings"):
            return variable.copy(deep=False).load().__reduce_ex__(5)
        array = getattr(array, "array", None)
    return NotImplemented


def reduce_without_file(labelled: Any) -> Any:
    """Even one that has been read keeps its file, to close it."""
    if (close := getattr(labelled, "_close", None)) is None:
        return NotImplemented

    def without_close(part: Any) -> Any:
        if type(part) is dict and part.get("_close") is close:
            return part | {"_close": None}
        return tuple(map(without_close, part)) if type(part) is tuple else part

    return without_close(labelled.__reduce_ex__(5))


def reduce_dask_array(array: Any) -> Any:
    if _selects_from_the_store(array.__dask_graph__()):
        return NotImplemented
    import dask.array
    import numpy

    chunks = -1 if numpy.isnan(array.size) else array.chunks
    # With a new name. Dask would take two readings of one file for the same array.
    if array.ndim:
        read = dask.array.from_array(array.compute(), chunks, name=False, asarray=False)
    else:  # `from_array` would make an array of a scalar, and guess its dtype.
        element = dask.delayed(array.compute(), traverse=False, pure=False)
        read = dask.array.from_delayed(element, (), meta=array._meta)
    return read.__reduce_ex__(5)


def _selects_from_the_store(graph: Any) -> bool:
    """Any other task may read a file. A persisted one is a future under its old name."""
    task = loaded("dask.task_spec", "Task")
    return all(
        name.startswith(SELECTING_LAYERS)
        if graph.dependencies[name]
        else name.startswith(STORED_LAYER) and all(isinstance(it, task) for it in layer.values())
        for name, layer in graph.layers.items()
    )
