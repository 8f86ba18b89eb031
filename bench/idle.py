"""The CPU that 60 nodes and 1,000 workers use while the workers only wait for a message."""

import json
import multiprocessing
import resource
import time
from pathlib import Path

import moorings

HOSTS, WORKERS = 60, 1000
SETTLE_S, MEASURE_S = 3, 10


def cpu_s(pids: list[int]) -> float:
    threads = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in threads) / 1e9


def wait(address: str, connected) -> None:
    worker = moorings.connect(address)
    connected.release()
    worker.recv()


if __name__ == "__main__":
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with moorings.LocalCluster(HOSTS) as cluster:
        connected = multiprocessing.Semaphore(0)
        jobs = [(cluster.nodes[i % HOSTS].address, connected) for i in range(WORKERS)]
        workers = [multiprocessing.Process(target=wait, args=job, daemon=True) for job in jobs]
        for worker in workers:
            worker.start()
        assert all(connected.acquire(timeout=20) for _ in workers)
        time.sleep(SETTLE_S)
        groups = {"nodes": [n.pid for n in cluster.nodes], "workers": [w.pid for w in workers]}
        before = {name: cpu_s(pids) for name, pids in groups.items()}
        time.sleep(MEASURE_S)
        used = {name: cpu_s(pids) - before[name] for name, pids in groups.items()}
        print(json.dumps({f"all_{name}_cores": used[name] / MEASURE_S for name in groups}))
        for worker in workers:
            worker.kill()
