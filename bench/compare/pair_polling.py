"""The fused pair, on a cluster that polls."""

from pair import main
from pair_moorings import run

if __name__ == "__main__":
    main(lambda work: run(work, fused=True, poll=True, to="consumer"))
