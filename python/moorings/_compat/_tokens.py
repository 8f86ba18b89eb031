"""The pickles that Dask hashes to name a task, with or without `moorings.dask`.

A handle in one is only its id. Dask also loads such a pickle, to see that it can, and cloudpickle
would then set every attribute of a script's own class anew. So that load leaves classes alone.
"""

import io
import pickle
import sys
from types import SimpleNamespace
from typing import Any

MARK = "moorings.Handle"


def reduce(value_id: str) -> Any:
    # Dask looks this name up again for the load that follows.
    vars(sys.modules["dask.tokenize"])["pickle"] = PICKLE
    return tuple, ((MARK, value_id),)


class Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if module.startswith("cloudpickle") and name == "_class_setstate":
            return lambda cls, _state: cls
        return super().find_class(module, name)


def loads(data: bytes, **options: Any) -> Any:
    if MARK.encode() not in data:
        return pickle.loads(data, **options)
    return Unpickler(io.BytesIO(data), **options).load()


PICKLE = SimpleNamespace(**vars(pickle) | {"loads": loads})
