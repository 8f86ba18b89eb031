# Bug 6111: a Dask array with query planning can't be put

**Found by.** A model that tried public reports of other systems' bugs.

**How it shows.** With Dask 2027.1.0 and `array.query-planning` on, putting or sending any Dask array raises `AttributeError`, and a global array's `to_dask` raises `TypeError`. Neither names the setting.

**Cause.** `_compat/_lazy.py` takes every graph for a `HighLevelGraph`, and `_chunks.py` calls the constructor of the older `Array`.

**Not fixed.** It was left for worse bugs, and no fix was tried. A `Refused` that names the setting would do.

**Test.** `test_an_array_with_query_planning_works_or_is_refused`, in `tests/with_dask/test_collections.py`, is expected to fail. It is not strict, since a newer Dask may differ.
