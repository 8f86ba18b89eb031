"""What allows for the habits of other libraries: NumPy, xarray and Dask's tokens."""
