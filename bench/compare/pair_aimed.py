"""The pair on Moorings, with a put that names its consumer."""

from pair import main
from pair_moorings import run

if __name__ == "__main__":
    main(lambda work: run(work, to="consumer"))
