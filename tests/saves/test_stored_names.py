"""Stored pickles call our functions by name, so those names are part of the format of saves."""

import pkgutil

import pytest

STORED_NAMES = {
    "_chunks": "Chunk",
    "_definitions": "cached code fill_copy own_function own_or_copied_class own_or_copy "
    "own_or_refuse own_or_same_function",
    "_foreign": "restore",
    "_fused": "_itself",
    "_global_array": "load",
    "_pickling": "added_dtype aligned_dtype array_in as_it_was masked",
    "_values": "Masking",
    "_worker": "WorkerInfo",
}


@pytest.mark.parametrize("module", STORED_NAMES)
def test_a_name_that_a_stored_pickle_may_call_is_still_there(module):
    for name in STORED_NAMES[module].split():
        assert callable(pkgutil.resolve_name(f"moorings.{module}:{name}"))
