"""Delays the connections that network.py sends here, each by 10 to 30 ms each way. It ends with its standard input."""

import asyncio
import contextlib
import os
import random
import socket
import sys
import time

from tests.audit.network import RELAY_PORT

_ORIGINAL_DESTINATION = 80


async def _carry(reader, writer, delay_s):
    async def deliver():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - time.monotonic())
            if not data:
                raise ConnectionError
            writer.write(data)
            await writer.drain()

    async def take():
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await queue.put((time.monotonic() + delay_s, data))
        await queue.put((0, b""))

    queue = asyncio.Queue(64)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(take())
        tasks.create_task(deliver())


async def _serve(reader, writer):
    address = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, _ORIGINAL_DESTINATION, 16)
    delay_s = random.uniform(0.01, 0.03)
    with contextlib.closing(writer):
        try:
            onward_reader, onward = await asyncio.open_connection("127.0.0.1", int.from_bytes(address[2:4]))
            with contextlib.closing(onward):
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(_carry(reader, onward, delay_s))
                    tasks.create_task(_carry(onward_reader, writer, delay_s))
        except* OSError:
            pass


async def main():
    await asyncio.start_server(_serve, "127.0.0.1", RELAY_PORT)
    await asyncio.to_thread(sys.stdin.read)
    os._exit(0)  # Cancelling the open connections would log each one.


if __name__ == "__main__":
    asyncio.run(main())
