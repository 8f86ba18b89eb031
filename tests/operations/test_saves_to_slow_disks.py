"""A disk that is slow, but works."""

import os
import subprocess

import numpy as np
import pytest

from support import MOORINGS, demand
from support.toolchain import need


@pytest.mark.slow
def test_a_last_save_outlasts_a_slow_sync(a, tmp_path):
    """This is what each try of `run --checkpoint` does."""
    need("strace")
    a.publish("sst", a.put(np.ones(1000)))
    disk = [
        "strace",
        "-f",
        f"-o{os.devnull}",
        "-etrace=fsync",
        "-einject=fsync:delay_enter=95s:when=1",
    ]
    save = [MOORINGS, "save", "--as-checkpoint", f"--node={a.address}", tmp_path]
    done = subprocess.run([*disk, *save], capture_output=True, text=True, timeout=280)
    demand(any(tmp_path.glob("save-*")), done.stderr)
