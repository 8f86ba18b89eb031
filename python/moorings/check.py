"""`moorings check`, which is in the package `moorings_check`."""

from ._launch._tools import run

if __name__ == "__main__":
    run("check", "testing/check")
