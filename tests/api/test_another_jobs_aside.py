"""A load of what another job had set aside says nothing of the names that it lacks."""

import contextlib

import pytest

import moorings
from support import demand

from .test_lineage_of_saves import folder as folder
from .test_lineage_of_saves import job as job
from .test_lineage_of_saves import loaded, save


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


def set_aside(worker, folder, names):
    with pytest.raises(moorings.Refused, match="another cluster has saved"):
        save(worker, folder, names)
    return max(folder.glob("aside-*"))


@pytest.mark.parametrize("rival", ["whole", "unreadable"])
def test_nor_does_a_jobs_own_from_before_it_had_the_ocean(job, folder, rival):
    save(stale := job(), folder, {"mesh/cells": 1})
    (successor := job()).load(folder)
    save(successor, folder, {"ocean/day": 10})
    mesh = set_aside(stale, folder, {"mesh/cells": 2})
    stale.load(folder)
    save(successor, folder, {"ocean/day": 40})
    if rival == "unreadable":
        for file in folder.glob("save-*/*.json"):
            file.unlink()
    stale.load(mesh)
    stale.load(set_aside(stale, folder, {"ocean/day": 20}))
    stale.save(folder)
    assert loaded(job(), max(folder.glob("save-*"))) == {"mesh/cells": 2, "ocean/day": 20}


@pytest.mark.parametrize("who", ["its maker", "a new job"])
@pytest.mark.parametrize("tiles", [1, 300])
def test_a_job_can_go_on_from_an_aside_though_its_maker_has_published_more(job, folder, who, tiles):
    save(stale := job(), folder, {"ocean/day-10": 10})
    (successor := job()).load(folder)
    save(successor, folder, {"ocean/day-20": -20, "ocean/day-40": -40})
    names = {f"tile/{it}": it for it in range(tiles)}
    aside = set_aside(stale, folder, names)
    stale.publish("ocean/day-20", 20)
    (heir := stale if who == "its maker" else job()).load(aside)
    save(heir, folder, {"ocean/day-20": 20})
    assert loaded(job(), folder) == names | {"ocean/day-10": 10, "ocean/day-20": 20}
