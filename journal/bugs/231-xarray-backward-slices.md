# Bug 231: an empty backward slice of a stored xarray gave the whole axis

**How it showed.** `sst.sel(lat=slice(-5, None, -1))` gave four rows under an empty coordinate, and other such slices `IndexError`. `store(ds.lat)` raised `ValueError`. In mending it we found that `sst.T[3, 2]` raised `IndexError`.

**Found by.** A tester of the clients.

**Cause.** xarray's lazy arrays turn a start before the axis into -1, take the last element of an empty range, and index arrays of indices without broadcasting them. And `store` tried to replace the data of an `IndexVariable`.

**Fix.** Two small subclasses of those arrays. An empty slice becomes `0:0` before and after xarray combines it with earlier ones. An `IndexVariable` travels with the copy.

**Cost.** They override methods that xarray does not call public.

**Test.** `test_every_slice_selects_what_it_would_in_memory` and the two after it, in `tests/values/test_xarray.py`.

**Attacked.** A tester compared 30,000 random chains of slices, indices, masks, points and transposes with the same in memory, a tenth of them after a ticket. None differed or raised.
