"""What NumPy or cloudpickle makes of a value is that value, or an error."""

import contextlib

import numpy as np
import pytest
import xarray as xr

import moorings
import moorings.xarray
from support import WrongAnswer, demand, eventually
from support.open_bugs import run_apart


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1023")
def test_a_fetched_object_keeps_its_class_when_a_later_version_is_fetched(a):
    source = """
        import sys, moorings
        worker = moorings.connect(sys.argv[1])

        def make_class():
            class Model:
                pass
            return Model

        Model = make_class()
        for Model.dt in 600, 60:
            worker.publish(f"dt {Model.dt}", worker.put(Model()))
    """
    assert run_apart(source, a.address)[0] == 0
    older = a.lookup("dt 600").fetch()
    assert older.dt == 600 and a.lookup("dt 60").fetch().dt == 60
    demand(older.dt == 600, f"it was put with a step of 600, and now has {older.dt}")


def test_a_lazy_variable_that_cannot_be_read_is_not_called_unequal(cluster, a):
    sst = np.arange(100_000.0)
    lazy = a.put(moorings.xarray.store(a, xr.DataArray(sst))).fetch()
    cluster.nodes[0].kill()
    eventually(lambda: not a.alive)
    for index in ..., 5, np.s_[2::3], [1, 7]:
        with contextlib.suppress(moorings.Error):
            demand(np.array_equal(lazy[index], sst[index]), f"{index} is unequal to its elements")
    with contextlib.suppress(moorings.Error):
        demand(np.array_equal(lazy, sst), "it is unequal to its own elements")
    pytest.raises(moorings.Error, lazy.load)


def test_an_array_of_text_does_not_take_a_handles_printed_form_for_its_value(a):
    names = np.zeros(1, "U99")
    with contextlib.suppress(TypeError, moorings.Refused):
        names[0] = a.put(np.str_("sea"))
        demand(names[0] == "sea", names[0])


def test_a_handle_to_nan_does_not_pass_for_a_number(a):
    handle = a.put(np.array(np.nan))
    with contextlib.suppress(TypeError):
        demand(handle != handle, "`x != x` says that it is no NaN")
