"""Bug 3364: a record's fill value is refused for text that fits."""

import numpy as np

import moorings
from support import demand


def scene(a, control=False):
    stations = a.put(np.zeros(1, [("sst", "f4"), ("code", "S3")]))
    fill = np.nan, b"n/a" if control else "n/a"
    try:
        assert moorings.GlobalArray((2,), [((0,), stations)], fill_value=fill)[1]["code"] == b"n/a"
    except moorings.Refused as error:
        return str(error)
    return None


def test_a_records_fill_value_may_give_text_for_a_field_of_bytes(a):
    wrong = scene(a)
    demand(not wrong, wrong)
