"""A process whose workers take a few names over from each other, write to them, and publish."""

import contextlib
import random
import sys
import time
import uuid
from pathlib import Path

import moorings

from .record import Recorder, now
from .values import TIMEOUT

ROLES = [f"role-{number}" for number in range(4)]


def serve(recorder, worker, role):
    with contextlib.suppress(moorings.Error):
        version = uuid.uuid4().hex[:12]
        with recorder.call("publish", worker=worker.id, name=role, version=version, values=[]):
            worker.publish(role, (version, []), timeout=TIMEOUT)
    for to in ROLES:
        with contextlib.suppress(moorings.Error):
            worker.send(to, (to, now()), timeout=0.2)
    with contextlib.suppress(moorings.Error):
        for message in worker.recv_many(1000, timeout=0):
            to, sent = message.body
            recorder.note("hailed", worker=worker.id, sender=message.sender, to=to, sent=sent)


def main(folder, slot, host):
    recorder = Recorder(folder / "record")
    while not (folder / "ending").exists():
        role = random.choice(ROLES)
        with contextlib.suppress(moorings.Error):
            with recorder.call("connect", slot=slot, host=host, name=role) as got:
                node = str(folder / f"node-{host}")
                worker = moorings.connect(node, name=role, replace=True, timeout=TIMEOUT)
                got.update(worker=worker.id)
            end = now() + random.uniform(2, 12)
            while now() < end and worker.alive:
                serve(recorder, worker, role)
                time.sleep(0.7)
            with recorder.call("close", worker=worker.id):
                worker.close()
        time.sleep(0.3)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:4]))
