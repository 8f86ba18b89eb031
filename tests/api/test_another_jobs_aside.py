"""A load of what another job had set aside says nothing of the names that it lacks."""

import contextlib

import pytest

import moorings
from support import WrongAnswer, demand

from .test_lineage_of_saves import folder as folder
from .test_lineage_of_saves import job as job
from .test_lineage_of_saves import loaded, save


@pytest.mark.xfail(reason="bug 3941", raises=WrongAnswer, strict=True)
def test_a_load_of_a_mesh_that_was_set_aside_does_not_take_the_ocean_back(job, folder):
    save(mesher := job(), folder, {"mesh/cells": 1})
    (stale := job()).load(folder)
    save(stale, folder, {"ocean/day": 10})
    (successor := job()).load(folder)
    save(successor, folder, {"ocean/day": 40})
    with pytest.raises(moorings.Refused):
        save(mesher, folder, {"mesh/cells": 2})
    assert stale.load(folder / "aside-000001") == ["mesh/cells"]
    with contextlib.suppress(moorings.Refused):
        save(stale, folder, {"ocean/day": 20})
    day = loaded(job(), folder)["ocean/day"]
    demand(day == 40, f"the run has gone back from day 40 to {day}")
