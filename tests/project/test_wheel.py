"""What `make dist` builds, installed as a user would install it: with no compiler in reach."""

import os
import platform
import re
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

import moorings
from support import ROOT
from support.toolchain import PROGRAMS, need

pytestmark = [pytest.mark.heavy, pytest.mark.builds, pytest.mark.timeout(1800)]


@pytest.fixture(scope="module")
def wheel(tmp_path_factory):
    """It is built from the source archive, so that is tested too."""
    if built := os.environ.get("MOORINGS_TEST_DIST"):  # `make test` has made it already.
        folder = Path(built)
    else:
        folder = tmp_path_factory.mktemp("dist")
        subprocess.run(["make", "-s", "-C", ROOT, "dist", f"DIST={folder}"], check=True)
    name = f"moorings-{moorings.__version__}"
    wheel = folder / f"{name}-cp311-abi3-manylinux_2_28_{platform.machine()}.whl"
    assert set(folder.iterdir()) == {wheel, folder / f"{name}.tar.gz"}
    return wheel


@pytest.fixture(scope="module")
def run(wheel, tmp_path_factory):
    """Runs a program of a new environment that has the wheel. No other is on the PATH."""
    home = tmp_path_factory.mktemp("home")
    programs = home / "env" / "bin"
    subprocess.run([sys.executable, "-m", "venv", programs.parent], check=True)
    subprocess.run([programs / "pip", "install", "-q", "--only-binary=:all:", wheel], check=True)

    def run(*words):
        environment = {"PATH": str(programs), "HOME": str(home)}
        return subprocess.run(words, cwd=home, env=environment, capture_output=True, text=True)

    return run


def test_the_readmes_example_runs_without_rust(run):
    assert run("python", "-c", "import shutil; print(shutil.which('cargo'))").stdout == "None\n"
    example = re.search(r"(?s)```python\n(.*?)```", (ROOT / "README.md").read_text())[1]
    done = run("python", "-c", example)
    assert (done.returncode, done.stdout) == (0, "(720, 1440) 15.0\n"), done.stderr


def test_the_command_is_of_the_same_release_and_finds_its_python(run):
    assert run("moorings", "--version").stdout == f"moorings {moorings.__version__}\n"
    done = run("moorings", "run", "--hosts", "2", "--", "moorings", "status")
    assert done.returncode == 0, done.stderr


def test_the_wheel_has_the_types_and_the_settings_for_mpi(wheel):
    names = set(zipfile.ZipFile(wheel).namelist())
    assert {"moorings/py.typed", "moorings/_native.pyi", "moorings/run/open-mpi.conf"} <= names


def test_the_wheel_has_the_licences_of_what_is_linked_into_it(wheel):
    folder = zipfile.Path(wheel, f"moorings-{moorings.__version__}.dist-info/licenses/")
    assert (folder / "LICENSE").read_text() == (ROOT / "LICENSE").read_text()
    notices = (folder / "LICENSE-THIRD-PARTY").read_text()
    crates = set(re.findall(r"(?m)^(\S+) \S+: ", notices))
    assert {"tokio", "rustls", "pyo3", "aws-lc-sys"} <= crates and "proptest" not in crates
    # The last two are of C libraries that lie inside crates.
    for holder in "Tokio Contributors", "The OpenSSL Project", "Jason Evans":
        assert holder in notices


@pytest.mark.parametrize(
    "command, folder", [("bench", "bench/workloads"), ("check", "testing/check")]
)
def test_a_tool_that_is_not_in_the_wheel_says_how_to_install_it(run, tmp_path, command, folder):
    done = run("moorings", command, "--help")
    assert done.returncode == 1 and f"`pip install ./{folder}`" in done.stderr
    pip = run("python", "-c", "import sys; print(sys.prefix, end='/bin/pip')").stdout
    subprocess.run(
        [pip, "install", "-q", shutil.copytree(ROOT / folder, tmp_path / "copy")], check=True
    )
    assert run("moorings", command, "--help").stdout.startswith(f"usage: moorings {command}")


CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.18)
project(model C Fortran)
find_package(Moorings REQUIRED)
add_executable(model model.f90)
target_link_libraries(model Moorings::fortran)
"""
BUILDS = {
    "flags": "gfortran $(moorings flags --fortran) model.f90 $(moorings flags --libs) -o model",
    "MPI": "mpifort $(moorings flags --fortran-mpi) model.f90 $(moorings flags --libs) -o model",
    "CMake": 'cmake -DCMAKE_PREFIX_PATH="$(moorings flags --prefix)" . >&2; make >&2',
}


def with_compilers(run, folder, script):
    done = run("/bin/sh", "-ec", f"PATH=$PATH:/usr/bin:/bin; cd {folder}; {script}")
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.mark.parametrize("way", BUILDS)
def test_the_guides_fortran_program_needs_only_the_wheel(run, tmp_path, way):
    need("gfortran", "mpifort", "cmake")
    guide = (ROOT / "docs/guide/c-and-fortran.md").read_text()
    for name in "model.f90", "analysis.py":
        (tmp_path / name).write_text(re.search(rf"(?s)\n([!#] {name}\n.*?)```", guide)[1])
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    job = "moorings run --hosts 2 -- sh -ec 'python analysis.py & ./model; wait $!'"
    said = with_compilers(run, tmp_path, f"{BUILDS[way]}; ldd model; {job}")
    assert "depth mean 360 180  12.5" in said
    assert re.search(r"libmoorings\S+ => \S+/site-packages/moorings/", said)


def test_a_c_program_needs_only_the_wheel(run, tmp_path):
    need("cc")
    shutil.copy(PROGRAMS / "peer.c", tmp_path)
    script = "cc peer.c $(moorings flags --cflags --libs) -pthread -o peer; ldd -r peer"
    said = with_compilers(run, tmp_path, script)
    assert "/site-packages/moorings/" in said and "undefined" not in said
