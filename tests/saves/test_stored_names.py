"""Stored pickles call our functions by name, so those names are part of the format of saves."""

import pkgutil

import pytest

import moorings
import moorings.aio

STORED_NAMES = {
    "_chunks": "Chunk",
    "_cluster": "LocalCluster",
    "_collectives._plans": "AsyncBlockPlan AsyncPlan BlockPlan Plan",
    "_collectives._steps": "AsyncTeamWriter TeamWriter Tile",
    "_collectives._teams": "AsyncTeam Team",
    "_core._streams": "AsyncItem AsyncReader AsyncWriter Item Reader Writer",
    "_definitions": "cached code fill_copy own_function own_or_copied_class own_or_copy "
    "own_or_refuse own_or_same_function",
    "_foreign": "restore",
    "_fused": "_itself",
    "_global_array": "load",
    "_launch._cluster": "LocalCluster",
    "_launch._local_node": "LocalNode",
    "_local_node": "LocalNode",
    "_pickling": "added_dtype aligned_dtype array_in as_it_was masked",
    "_teams": "AsyncPlan AsyncTeam Plan Team",
    "_values": "Masking",
    "_worker": "Draft Worker WorkerInfo connect current_worker",
}


@pytest.mark.parametrize("module", STORED_NAMES)
def test_a_name_that_a_stored_pickle_may_call_is_still_there(module):
    for name in STORED_NAMES[module].split():
        assert callable(pkgutil.resolve_name(f"moorings.{module}:{name}"))


@pytest.mark.parametrize("public", [moorings, moorings.aio])
def test_each_public_name_that_stored_code_may_use_is_listed(public):
    for it in (getattr(public, name) for name in public.__all__):
        if getattr(it, "__module__", "").startswith("moorings._"):
            module = it.__module__.removeprefix("moorings.")
            assert it.__name__ in STORED_NAMES[module].split()
