"""Bug 4022: a pool hangs once the handle in its `initargs` has been dropped."""

import os
import subprocess
import sys
import tempfile

import pytest

from support import WrongAnswer, demand

SOURCE = """
import multiprocessing, os, sys, numpy as np, moorings

def set_up(handle):
    global depth
    depth = handle.fetch()

def sound(place):
    return int(depth[place])

if __name__ == "__main__":
    handle = moorings.connect().put(np.arange(50_000))
    context = multiprocessing.get_context("spawn")
    with context.Pool(1, set_up, (handle,), maxtasksperchild=1) as pool:
        if sys.argv[1] == "False":
            handle.drop()
        try:
            print(pool.map_async(sound, range(3), 1).get(float(sys.argv[2])))
        except multiprocessing.TimeoutError:
            print("the pool hangs", flush=True)
            os._exit(0)  # Even `terminate` would hang.
"""


def scene(cluster, control=False, seconds=30):
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    with tempfile.NamedTemporaryFile("w", suffix=".py") as program:
        print(SOURCE, file=program, flush=True)
        words = [sys.executable, program.name, str(control), str(seconds)]
        got = subprocess.check_output(words, env=os.environ | settings, text=True, timeout=100)
    return got.strip() != "[0, 1, 2]" and got.strip()


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4022")
def test_a_pool_holds_its_initializers_argument_for_later_children(cluster):
    wrong = scene(cluster, seconds=12)
    demand(not wrong, wrong)
