"""The pair as two MPI ranks: one message, into a buffer that the consumer keeps."""

import numpy as np
from mpi4py import MPI
from pair import Consumer, Work, main, produce

PRODUCER, CONSUMER = range(2)
WORLD = MPI.COMM_WORLD


def exchange(array: np.ndarray) -> float:
    # A count of 2 GB in bytes would overflow.
    WORLD.Send(array.view(np.uint64), CONSUMER)
    return WORLD.recv(source=CONSUMER)


def run(work: Work) -> dict | None:
    if WORLD.rank == PRODUCER:
        WORLD.Barrier()
        return produce(work, exchange)
    consumer, buffer = Consumer(work), np.empty(work.size // 8, np.uint64)
    WORLD.Barrier()
    for _ in work.plan():
        WORLD.Recv(buffer, PRODUCER)
        WORLD.send(consumer.read(buffer), PRODUCER)
    return None


if __name__ == "__main__":
    main(run)
