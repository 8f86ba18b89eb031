"""Bug 3535: an asyncio `close` waits for the threads that it should end."""

import asyncio
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import moorings
import moorings.aio
from support import demand


def test_an_asyncio_close_needs_no_thread_of_the_default_executor(start, connect):
    blocking = connect(start(2, memory="64MiB").nodes[0])

    async def closes(pool):
        worker, loop = moorings.aio.Worker(blocking), asyncio.get_running_loop()
        readers = [loop.run_in_executor(None, blocking.recv) for _ in range(32)]
        pool.submit(time.sleep, 2)
        done, _ = await asyncio.wait([closing := asyncio.create_task(worker.close())], timeout=8)
        blocking.close()
        await asyncio.gather(closing, *readers, return_exceptions=True)
        return bool(done)

    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        demand(asyncio.run(closes(pool)), "close has not returned")
