"""The pair on Moorings, with the future of an aimed put sent in place of its handle."""

from pair import main
from pair_moorings import run

if __name__ == "__main__":
    main(lambda work: run(work, fused=True, to="consumer"))
