"""Publishes so many names of 240 bytes. Prints how many it found, and how many were confirmed."""

import asyncio
import contextlib
import sys

import moorings.aio


async def main(count):
    worker, numbers, confirmed = await moorings.aio.connect(), iter(range(count)), []

    async def publish():
        with contextlib.suppress(moorings.Refused):
            for number in numbers:
                await worker.publish(f"{number:0240d}", number)
                confirmed.append(number)

    found = len(await worker.published())
    await asyncio.gather(*(publish() for _ in range(200)))
    print(found, len(confirmed))


asyncio.run(main(int(sys.argv[1])))
