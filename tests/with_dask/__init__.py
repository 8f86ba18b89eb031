"""Handles in dask.distributed. A folder called `dask` would hide the library."""
