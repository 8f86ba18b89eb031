"""What pyproject.toml can't do: take the version from Cargo.toml, and include the C library."""

import shutil
import subprocess
import tomllib
from pathlib import Path

from setuptools import setup
from setuptools.command.build_py import build_py


class BuildWithLibrary(build_py):
    """Adds what `make install` installs, where `moorings flags` finds it."""

    def run(self) -> None:
        super().run()
        prefix = Path(self.build_lib, "moorings", "prefix").absolute()
        shutil.rmtree(prefix, ignore_errors=True)
        subprocess.run(["make", "-s", "install", "DESTDIR=", f"PREFIX={prefix}"], check=True)
        (prefix / "lib" / "libmoorings.a").unlink()  # It is larger than all the rest.
        # A wheel can't have a link, but a linker follows this as it would one.
        link = prefix / "lib" / "libmoorings.so"
        library = link.readlink()
        link.unlink()
        link.write_text(f"INPUT({library})\n")


workspace = tomllib.loads(Path(__file__).with_name("Cargo.toml").read_text())["workspace"]
setup(version=workspace["package"]["version"], cmdclass={"build_py": BuildWithLibrary})
