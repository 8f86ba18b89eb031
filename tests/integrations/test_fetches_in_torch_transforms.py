"""Bug 3822: a tensor can't be fetched inside `torch.vmap` or `torch.func.grad`."""

import subprocess

from support import ROOT, demand, installed_tool

SOURCE = """
import sys, moorings, torch
put = moorings.connect(sys.argv[1]).put
weights, trained = put(torch.ones(4)), put(torch.nn.Parameter(torch.ones(4)))
tracked = put(torch.ones(9000, requires_grad=True))

def loss(x):
    return (x * weights.fetch() * trained.fetch() * tracked.fetch()[:4]).sum()

rows = torch.ones(2, 4)
try:
    losses = map(loss, rows) if sys.argv[2] == "True" else torch.vmap(loss)(rows)
    assert list(losses) == [4, 4]
    assert torch.func.grad(loss)(rows[0]).tolist() == [1] * 4
except RuntimeError as error:
    print(error)
"""


def scene(cluster, control=False):
    python = installed_tool("libraries") / "bin" / "python"
    words = [python, "-c", SOURCE, cluster.nodes[0].address, str(control)]
    return subprocess.check_output(words, cwd=ROOT / "python", text=True, timeout=100).strip()


def test_a_tensor_can_be_fetched_inside_vmap(cluster):
    wrong = scene(cluster)
    demand(not wrong, wrong)
