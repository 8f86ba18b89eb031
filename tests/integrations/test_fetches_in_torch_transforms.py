"""Bug 3822: a tensor can't be fetched inside `torch.vmap` or `torch.func.grad`."""

import subprocess

import pytest

from support import ROOT, WrongAnswer, demand, installed_tool

SOURCE = """
import sys, moorings, torch
weights = moorings.connect(sys.argv[1]).put(torch.ones(4))

def loss(x):
    return (x * weights.fetch()).sum()

rows = torch.ones(2, 4)
try:
    losses = map(loss, rows) if sys.argv[2] == "True" else torch.vmap(loss)(rows)
    assert list(losses) == [4, 4]
except RuntimeError as error:
    print(error)
"""


def scene(cluster, control=False):
    python = installed_tool("libraries") / "bin" / "python"
    words = [python, "-c", SOURCE, cluster.nodes[0].address, str(control)]
    return subprocess.check_output(words, cwd=ROOT / "python", text=True, timeout=100).strip()


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3822")
def test_a_tensor_can_be_fetched_inside_vmap(cluster):
    wrong = scene(cluster)
    demand(not wrong, wrong)
