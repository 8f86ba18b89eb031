"""A rank of a job, which uses its node and says what it found."""

import os
import socket

import moorings

with moorings.connect() as worker:
    assert worker.put(bytes(100_000)).fetch() == bytes(100_000)
    hosts = worker.stats()["hosts"]
    own = hosts["n" + worker.id.split("-w")[1].split(".")[0]]
    line = f"rank on {socket.gethostname()} sees {len(hosts)} nodes, "
    line += f"told {'MOORINGS_NODE' in os.environ} with {os.environ.get('TIDE')} "
    os.write(1, f"{line}and room {own['memory_bytes']}\n".encode())
