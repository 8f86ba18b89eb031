"""Prints what a compiler needs to build a C or Fortran program against this installation."""

import argparse
import re
import sys
from pathlib import Path

PREFIX = Path(__file__).absolute().with_name("prefix")
LIBRARIES, MODULES = PREFIX / "lib", PREFIX / "share" / "moorings"
# In the order in which a compiler needs them.
OPTIONS = {
    "--cflags": ("where moorings.h is", [f"-I{PREFIX}/include"]),
    "--fortran": ("the source of the module moorings", [f"{MODULES}/moorings.f90"]),
    "--fortran-mpi": (
        "the sources of the modules moorings and moorings_mpi",
        [f"{MODULES}/moorings.f90", f"{MODULES}/moorings_mpi.f90"],
    ),
    "--libs": (
        "how to link, so that the program also finds the library when it runs",
        [f"-L{LIBRARIES}", f"-Wl,-rpath,{LIBRARIES}", "-lmoorings"],
    ),
}


def main() -> None:
    parser = argparse.ArgumentParser(
        "moorings flags",
        description=__doc__,
        epilog="example: gfortran $(moorings flags --fortran) model.f90 $(moorings flags --libs)",
    )
    for option, (meaning, _) in OPTIONS.items():
        parser.add_argument(option, action="append_const", const=option, dest="asked", help=meaning)
    parser.add_argument("--prefix", action="store_true", help="the folder for CMAKE_PREFIX_PATH")
    options = parser.parse_args()
    if options.prefix == bool(options.asked):
        parser.error(f"give either --prefix, or some of {', '.join(OPTIONS)}")
    if not PREFIX.is_dir():
        sys.exit(
            "moorings flags: this Moorings runs from a checkout, and only a wheel brings the "
            "C library; run `make install` there, and use pkg-config"
        )
    if options.prefix:
        print(PREFIX)
        return
    words = [word for option in OPTIONS if option in options.asked for word in OPTIONS[option][1]]
    # As pkg-config does it, for make and eval.
    print(*(re.sub(r"""[\s"'\\$`&|;<>()*?]""", r"\\\g<0>", word) for word in dict.fromkeys(words)))


if __name__ == "__main__":
    main()
