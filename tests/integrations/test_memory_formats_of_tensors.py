"""Bug 3533: a tensor loses `channels_last`, and a fused optimizer then trains wrongly."""

import subprocess

from support import demand, installed_tool

SOURCE = """
import sys, moorings, torch

def make():
    model = torch.nn.Conv2d(8, 8, 3).to(memory_format=getattr(torch, sys.argv[2]))
    return model, torch.optim.Adam(model.parameters(), fused=True)

def train(model, optimizer):
    for _ in range(5):
        optimizer.zero_grad()
        (loss := model(batch).square().sum()).backward()
        optimizer.step()
    return loss.item()

torch.manual_seed(0)
torch.set_num_threads(1)
batch, first, second = torch.randn(2, 8, 9, 9), make(), make()
train(*first)
checkpoint = moorings.connect(sys.argv[1]).put([part.state_dict() for part in first])
for part, state in zip(second, checkpoint.fetch()):
    part.load_state_dict(state)
print(train(*first), train(*second))
"""


def test_training_goes_on_unchanged_from_a_checkpoint_in_channels_last(start, connect):
    python = installed_tool("libraries") / "bin" / "python"
    address = start(2, memory="64MiB").nodes[0].address
    words = [python, "-c", SOURCE, address, "channels_last"]
    unbroken, restored = map(float, subprocess.check_output(words).split())
    demand(restored == unbroken, f"the loss is {restored}, and not {unbroken}")
