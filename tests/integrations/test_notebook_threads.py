"""Running a cell again stops only the clusters that it started itself."""

import os

from support import demand, script

SESSION = """
from concurrent.futures import ThreadPoolExecutor
from IPython.core.interactiveshell import InteractiveShell
import moorings

shell, clusters = InteractiveShell.instance(), []
with ThreadPoolExecutor(1) as background:
    for _ in range(2):
        shell.run_cell("progress = 1", store_history=True)
        # No cell is running now.
        clusters.append(background.submit(moorings.LocalCluster, 2, memory="64MiB").result())
print([cluster.nodes[0].running for cluster in clusters])
for cluster in clusters:
    cluster.close()
"""


def test_a_threads_cluster_does_not_belong_to_the_cell_that_ran_last(tmp_path):
    with script(SESSION, env=os.environ | {"IPYTHONDIR": str(tmp_path)}) as session:
        running, _ = session.communicate(timeout=100)
    assert session.returncode == 0
    demand(running.strip() == "[True, True]", running)
