"""`moorings bench`, which is in the package `moorings_bench`."""

from ._launch._tools import run

if __name__ == "__main__":
    run("bench", "bench/workloads")
