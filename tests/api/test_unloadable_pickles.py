"""Bug 3903: an object whose own pickle can't be loaded is confirmed."""

import pytest

import moorings
from support import WrongAnswer


class Diverged(str):
    """Not an exception, since Dask changes how those are pickled once it has been imported."""

    def __new__(cls, step, speed):
        return super().__new__(cls, f"{speed} m/s at step {step}")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3903")
@pytest.mark.parametrize("way", ["put", "publish"])
def test_what_is_confirmed_can_be_read_back(a, way):
    try:
        handle = a.put(Diverged(7, 99)) if way == "put" else a.publish("end", Diverged(7, 99))
    except (moorings.Refused, TypeError):
        return
    try:
        handle.fetch() if way == "put" else a.lookup("end")
    except (moorings.BadMessage, TypeError) as error:
        raise WrongAnswer(repr(error)) from None
