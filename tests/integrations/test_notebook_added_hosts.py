"""Running a cell again is quick, though it added hosts to its own cluster."""

import os

from support import demand, script

SESSION = '''
import threading
from IPython.core.interactiveshell import InteractiveShell

CELL = """
import moorings
clusters = []
for _ in range(count):
    first = moorings.LocalCluster(1, memory="64MiB", copies=1)
    added = moorings.LocalCluster(
        1, memory="64MiB", copies=1, join=first.join, secret_file=first.secret_file
    )
    clusters += [first, added]
    with moorings.connect(added.nodes[0].address) as worker:
        worker.publish("sst", worker.put(bytes(100_000)))
"""
shell, stalled = InteractiveShell.instance(), threading.Event()
shell.push({"count": 4})
shell.run_cell(CELL, store_history=True).raise_error()
earlier = shell.user_ns["clusters"]

def give_up():
    stalled.set()
    for cluster in earlier:
        cluster.nodes[0].kill()

timer = threading.Timer(12, give_up)
timer.start()
shell.push({"count": 1})
shell.run_cell(CELL, store_history=True).raise_error()
timer.cancel()
for cluster in shell.user_ns["clusters"]:
    cluster.nodes[0].kill()
print("stalled" if stalled.is_set() else "quick")
'''


def test_running_a_cell_again_stops_its_added_hosts_at_once(tmp_path):
    with script(SESSION, env=os.environ | {"IPYTHONDIR": str(tmp_path)}) as session:
        said, _ = session.communicate(timeout=100)
    assert session.returncode == 0
    demand(said.strip() == "quick", said)
