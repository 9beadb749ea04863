"""Saves start as fast as the line carries them."""

import asyncio

from tenfold.peers.admission import SMALL_BYTES, Admission


async def started(admission, *lengths):
    tasks = [asyncio.create_task(admission.enter(length)) for length in lengths]
    for _ in range(3):
        await asyncio.sleep(0)
    return tasks


async def test_two_seconds_of_the_line_are_let_in_and_the_rest_follow_in_order():
    tasks = await started(Admission(lambda: 2.5e6), *[1_000_000] * 8)
    assert [task.done() for task in tasks] == [True] * 5 + [False] * 3
    tasks[5].cancel()
    for _ in range(2):
        tasks[0].result()()
    await asyncio.sleep(0)
    assert [task.done() for task in tasks[6:]] == [True, False]
    tasks[7].cancel()


async def test_a_long_upload_holds_up_neither_a_photo_nor_a_small_save():
    tasks = await started(Admission(lambda: 1e5), 10**10, 10**10, 10**6, 10**6, SMALL_BYTES)
    assert [task.done() for task in tasks] == [True, True, True, False, True]
    tasks[3].cancel()


async def test_an_edit_does_not_wait_for_new_files():
    admission = Admission(lambda: 1e5)
    creating = [asyncio.create_task(admission.enter(SMALL_BYTES, creates=True)) for _ in range(9)]
    (edit,) = await started(admission, SMALL_BYTES)
    assert edit.done() and not creating[-1].done()
    for task in creating:
        task.cancel()
