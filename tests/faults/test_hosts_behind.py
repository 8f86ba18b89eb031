"""What operators are told while a host can't follow the log, and so has an old view."""

import json

import pytest

from support import MB, await_stats, command, eventually
from support.faults import Saved, control_thread, loop_slowed

pytestmark = pytest.mark.slow

VALUES = 12


@pytest.mark.parametrize("asked", ["restarted", "behind", "third"])
def test_every_value_is_counted_once_and_none_is_called_safe(start, connect, asked):
    cluster = start(1)
    restarted, behind = cluster.nodes[0], cluster.add_node()
    maker = connect(restarted)
    made = [Saved.put(maker, 2 * MB) for _ in range(VALUES)]
    # No repair can fit there, or on the restarted host.
    third = cluster.add_node(memory=MB)
    restarted._flags = third._flags
    holder = connect(third)
    held = [saved.hand(maker, holder) for saved in made]
    maker.close()
    await_stats(holder, values=VALUES, under_replicated=0, repairs=[])
    with loop_slowed(control_thread(behind)):
        restarted.restart(repaired=False)
        eventually(lambda: restarted.id in holder.stats()["hosts"])
        node = {"restarted": restarted, "behind": behind, "third": third}[asked]
        status = json.loads(command("status", "--json", node=node).stdout)
        listed = json.loads(command("ls", "--json", node=node).stdout)["values"]
    assert restarted.id in status["hosts"]
    assert (status["values"], status["under_replicated"]) == (VALUES, VALUES)
    assert sorted(value["id"] for value in listed) == sorted(s.handle.id for s in held)
