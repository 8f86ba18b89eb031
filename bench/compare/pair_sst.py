"""The pair on ADIOS2's SST engine over TCP: a step for each array, into a buffer that is kept."""

import multiprocessing
import tempfile
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
from adios2 import bindings as adios2
from pair import Consumer, Work, main, produce

# With its default of preloading, SST was as a rule no faster, and less steady.
SETTINGS = {
    "DataTransport": "WAN",
    "ControlTransport": "sockets",
    "NetworkInterface": "lo",
    "SpeculativePreloadMode": "OFF",
}


def open_stream(name: str, mode: Any) -> tuple[Any, Any, Any]:
    """The engine is good only while the first two are kept."""
    adios = adios2.ADIOS()
    io = adios.DeclareIO("pair")
    io.SetEngine("SST")
    io.SetParameters(SETTINGS)
    return adios, io, io.Open(name, mode)


def consume(work: Work, name: str, answers: Connection) -> None:
    consumer, buffer = Consumer(work), np.empty(work.size, np.uint8)
    _adios, io, engine = open_stream(name, adios2.Mode.Read)
    answers.send(None)
    for _ in work.plan():
        engine.BeginStep()
        engine.Get(io.InquireVariable("array"), buffer, adios2.Mode.Sync)
        ended = consumer.read(buffer)
        engine.EndStep()
        answers.send(ended)
    engine.Close()


def run(work: Work) -> dict:
    def exchange(array: np.ndarray) -> float:
        engine.BeginStep()
        engine.Put(variable, array, adios2.Mode.Deferred)
        engine.EndStep()
        return answers.recv()

    with tempfile.TemporaryDirectory() as folder:
        spawn, name, shape = multiprocessing.get_context("spawn"), f"{folder}/stream", [work.size]
        answers, far = spawn.Pipe()
        spawn.Process(target=consume, args=(work, name, far), daemon=True).start()
        far.close()
        _adios, io, engine = open_stream(name, adios2.Mode.Write)
        variable = io.DefineVariable("array", np.empty(1, np.uint8), shape, [0], shape, True)
        answers.recv()
        waits = produce(work, exchange)
        engine.Close()
        return waits


if __name__ == "__main__":
    main(run)
