"""What the tests of C, Fortran and MPI share: an installed library, compilers and mpirun."""

import contextlib
import importlib.util
import os
import shutil
import subprocess
import sys
from pathlib import Path

from support import ROOT, leave_out

PROGRAMS = ROOT / "tests" / "programs"
C_FLAGS = ["-std=c99", "-Wall", "-Wextra", "-pedantic", "-Werror", "-O1", "-pthread"]
FORTRAN_FLAGS = ["-std=f2018", "-Wall", "-Werror", "-fcheck=bounds,pointer", "-O2"]
# gfortran passes a pointer of any rank by copying its descriptor, and then warns of its own copy.
FORTRAN_FLAGS += ["-Wno-maybe-uninitialized"]
# Open MPI, with more ranks than cores, perhaps as root, and on loopback alone.
MPI_SETTINGS = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe",
    "OMPI_MCA_hwloc_base_binding_policy": "none",
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_btl_vader_single_copy_mechanism": "none",
    "OMPI_MCA_oob_tcp_if_include": "lo",
}


def need(*tools):
    for tool in tools:
        if not shutil.which(tool):
            leave_out(f"needs {tool}: see the packages in .ci/run")
    if "mpirun" in tools and not importlib.util.find_spec("mpi4py"):
        leave_out("needs mpi4py")


class Toolchain:
    """Runs commands as a user would who has installed the library under `prefix`."""

    def __init__(self, prefix):
        self.prefix = prefix
        self.settings = MPI_SETTINGS | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "PKG_CONFIG_PATH": f"{prefix}/lib/pkgconfig",
            "CMAKE_PREFIX_PATH": str(prefix),
            "LD_LIBRARY_PATH": f"{prefix}/lib:{os.environ.get('LD_LIBRARY_PATH', '')}".rstrip(":"),
        }

    @contextlib.contextmanager
    def start(self, *words, node=None, cwd=None, stderr=None):
        env = os.environ | self.settings | ({"MOORINGS_NODE": node.address} if node else {})
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": stderr}
        with subprocess.Popen(list(map(str, words)), env=env, cwd=cwd, text=True, **pipes) as child:
            try:
                yield child
            finally:
                # Not SIGKILL, so that mpirun ends its ranks.
                child.terminate()

    def run(self, *words, **options):
        with self.start(*words, **options) as child:
            output, _ = child.communicate(timeout=240)
        assert child.returncode == 0, output
        return output

    def pkg_config(self, *flags):
        need("pkg-config")
        return self.run("pkg-config", *flags, "moorings").split()

    def compile_c(self, source, directory):
        need("cc")
        program = directory / source.stem
        self.run("cc", *C_FLAGS, source, *self.pkg_config("--cflags", "--libs"), "-o", program)
        return program

    def compile_fortran(self, source, directory, mpi=False, flags=()):
        compiler = "mpifort" if mpi else "gfortran"
        need("gfortran", compiler)
        names = ["fortran_module", "fortran_mpi_module"] if mpi else ["fortran_module"]
        modules = [self.pkg_config(f"--variable={name}")[0] for name in names]
        program, libraries = directory / source.stem, self.pkg_config("--libs")
        words = [compiler, *FORTRAN_FLAGS, *flags, *modules, source, *libraries, "-o", program]
        self.run(*words, cwd=directory)
        return program


def in_shared_memory(address, pid="self"):
    """Whether this address is in a process's read-only mapping of its node's store."""
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        start, stop = (int(end, 16) for end in line.split()[0].split("-"))
        if start <= address < stop:
            return "moorings-arena" in line and " r--s " in line
    return False


def cross_published_names(tools, peer, cluster, a, name):
    """The peer looks up what Python published, unpublishes that, and publishes it as `name`."""
    a.publish("from/python", (b"step 3", [a.put(b"one"), a.put(b"two")]))
    a.publish("other", None)
    tools.run(peer, "republish", node=cluster.nodes[2])
    assert a.published() == [name, "other"]
    data, handles = a.lookup(name)
    assert (data, [handle.fetch() for handle in handles]) == (b"step 3", [b"one", b"two"])
