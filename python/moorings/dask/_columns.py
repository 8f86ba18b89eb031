"""Dask turns every column of objects into text. One that has a handle is left as it is."""

from __future__ import annotations

import sys
from typing import Any

from ._pickles import Search


def install() -> None:
    """Only once Dask has imported its dataframes, which need pandas and Arrow."""
    convert = getattr(sys.modules.get("dask.dataframe._pyarrow"), "to_pyarrow_string", None)
    if convert and convert.func is not to_text:
        # Many modules have imported this partial function, so it is changed in place.
        convert.__setstate__((to_text, (convert.func,), convert.keywords, None))


def to_text(plain: Any, table: Any, **how: Any) -> Any:
    pandas = sys.modules["pandas"]
    if isinstance(table, pandas.Index) and has_handles(table):
        return table
    if isinstance(table, pandas.Series) and has_handles(table):
        return table.set_axis(to_text(plain, table.to_frame(), **how).index)
    if isinstance(table, pandas.Series | pandas.DataFrame) and has_handles(table.index):
        how["index_check"] = lambda _: False
    if not isinstance(table, pandas.DataFrame):
        return plain(table, **how)
    objects = [place for place, dtype in enumerate(table.dtypes) if dtype == "O"]
    if not (places := [place for place in objects if has_handles(table.iloc[:, place])]):
        return plain(table, **how)
    converted = table.copy(deep=False)
    for place in places:
        converted.isetitem(place, 0)
    converted = plain(converted, **how)
    for place in places:
        converted.isetitem(place, table.iloc[:, place].to_numpy())
    return converted


def has_handles(column: Any) -> bool:
    if column.dtype != "O" or sys.modules["pandas"].api.types.infer_dtype(column) == "string":
        return False
    found = Search(list(column))
    return bool(found.handles or found.lost)
