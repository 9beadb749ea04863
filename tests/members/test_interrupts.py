"""Ctrl-C may come between any two bytecodes."""

import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, signal
from tenfold.base import interrupts

signal.signal(signal.SIGINT, signal.default_int_handler)

def settle(future):
    if not future.done():
        signal.raise_signal(signal.SIGINT)
        future.set_result(None)

async def once():
    loop = asyncio.get_running_loop()
    loop.call_soon(settle, future := loop.create_future())
    try:
        await future
        await loop.create_future()
    finally:
        await asyncio.sleep(0)
        print("cleaned up")

async def twice():
    signal.raise_signal(signal.SIGINT)
    print("not yet")
    signal.raise_signal(signal.SIGINT)
    print("too late")

async def in_the_last_step():
    signal.raise_signal(signal.SIGINT)
    print("done")

async def left_open():
    try:
        yield
    finally:
        for _ in range(3):
            await asyncio.sleep(0)

generator = left_open()

async def after_the_last_step():
    await anext(generator)
    asyncio.get_running_loop().call_soon(signal.raise_signal, signal.SIGINT)
    print("done")

async def as_the_loop_closes():
    loop = asyncio.get_running_loop()
    shut_down = loop.shutdown_asyncgens
    loop.shutdown_asyncgens = lambda: (shut_down(), signal.raise_signal(signal.SIGINT))[0]
    print("done")

async def once_it_is_closed():
    loop = asyncio.get_running_loop()
    close = loop.close
    loop.close = lambda: (close(), signal.raise_signal(signal.SIGINT))
    print("done")

def early():
    interrupts.system.new_event_loop = lambda: signal.raise_signal(signal.SIGINT)
    return never()

async def never():
    pass

try:
    interrupts.run(%s())
except KeyboardInterrupt:
    print("interrupted")
assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
"""


def run(name):
    ended = subprocess.run([sys.executable, "-c", PROGRAM % name], capture_output=True, text=True)
    assert (ended.returncode, ended.stderr) == (0, "")
    return ended.stdout.splitlines()


def test_an_interrupt_waits_until_the_running_callback_has_ended():
    assert run("once") == ["cleaned up", "interrupted"]


def test_a_second_interrupt_does_not_wait():
    assert run("twice") == ["not yet", "interrupted"]


def test_the_handler_is_put_back():
    assert run("never") == []


def test_an_interrupt_before_the_loop_runs_prints_no_warning():
    assert run("early") == ["interrupted"]


@pytest.mark.parametrize(
    "moment", ["in_the_last_step", "after_the_last_step", "as_the_loop_closes", "once_it_is_closed"]
)
def test_an_interrupt_that_comes_too_late_leaves_the_result(moment):
    assert run(moment) == ["done"]
