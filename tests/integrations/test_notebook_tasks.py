"""An asyncio task that outlasts its cell belongs to no later cell."""

import os

from support import demand, script

SESSION = """
import asyncio
from IPython.core.interactiveshell import InteractiveShell
import moorings

shell, clusters = InteractiveShell.instance(), []

async def experiment():
    clusters.append(moorings.LocalCluster(2, memory="64MiB"))

for _ in range(2):
    shell.run_cell("progress = 1", store_history=True)
    # As in a kernel, the task runs on the main thread while no cell does.
    asyncio.run(experiment())
print([cluster.nodes[0].running for cluster in clusters])
for cluster in clusters:
    cluster.close()
"""


def test_a_tasks_cluster_does_not_belong_to_the_cell_that_ran_last(tmp_path):
    with script(SESSION, env=os.environ | {"IPYTHONDIR": str(tmp_path)}) as session:
        running, _ = session.communicate(timeout=100)
    assert session.returncode == 0
    demand(running.strip() == "[True, True]", running)
