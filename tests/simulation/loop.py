"""Virtual time. Every simulated process has an event loop of its own, and one scheduler runs them all in turn."""

import asyncio
import contextlib
import contextvars
import sys
from collections import deque
from heapq import heappop, heappush

MAX_STEPS = 5_000_000


class StuckError(Exception):
    """The simulation waits for something that nothing will cause, or spins without end."""


class KilledError(Exception):
    """The process died before the call returned."""


class Handle:
    __slots__ = ("args", "callback", "context", "due", "loop")

    def __init__(self, loop, callback, args, due=None, context=None):
        self.loop = loop
        self.callback = callback
        self.args = args
        self.due = due
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.args = None

    def cancelled(self):
        return self.callback is None

    def when(self):
        return self.due


class Scheduler:
    def __init__(self):
        self.now = 0.0
        self.steps = 0
        self.ready = deque()
        self.timers = []
        self.errors = []
        """(process name, exception) for everything that a live process raised and nobody caught."""
        self.loops = []
        self._order = 0

    def at(self, time_s, handle):
        self._order += 1
        heappush(self.timers, (time_s, self._order, handle))

    def run(self, task, limit_s):
        """Run every process until `task` is done, and then dispose of them all."""
        outer, hooks = asyncio._get_running_loop(), sys.get_asyncgen_hooks()
        sys.set_asyncgen_hooks(None, self._close_generator)
        try:
            self._run(task, limit_s)
            return task.result()
        finally:
            for loop in self.loops:
                loop.kill()
            for loop in self.loops:
                asyncio._set_running_loop(loop)
                loop.dispose()
            asyncio._set_running_loop(outer)
            sys.set_asyncgen_hooks(*hooks)

    def _run(self, task, limit_s):
        ready, timers, running, done = self.ready, self.timers, None, task.done
        while not done():
            if ready:
                handle = ready.popleft()
            elif timers and self.now < limit_s:
                time_s, _, handle = heappop(timers)
                if time_s > self.now:
                    self.now = time_s
                if handle.due and handle.due + handle.loop.lag_s > self.now:
                    self.at(handle.due + handle.loop.lag_s, handle)
                    continue
            else:
                raise StuckError(f"still waiting after {self.now:.0f} s")
            if handle.callback is None:
                continue
            loop = handle.loop
            if loop.held is not None:
                loop.held.append(handle)
                continue
            if loop is not running:
                asyncio._set_running_loop(running := loop)
            self.steps += 1
            if self.steps > MAX_STEPS:
                raise StuckError(f"{loop.name} is still busy after {MAX_STEPS} steps, at {self.now:.3f} s")
            try:
                handle.context.run(handle.callback, *handle.args)
            except Exception as error:
                loop.call_exception_handler({"exception": error})

    @staticmethod
    def _close_generator(generator):
        loop = asyncio._get_running_loop()
        if loop and loop.alive:
            loop.create_task(generator.aclose())


class Loop(asyncio.AbstractEventLoop):
    """As much of an event loop as Tenfold uses. Killing it stops its tasks dead: no `finally` clause has any effect."""

    def __init__(self, scheduler, name):
        self.scheduler = scheduler
        self.name = name
        self.alive = True
        self.held = None
        """While the process is not running, what has come due."""
        self.lag_s = 0.0
        """Time spent suspended, which the loop's own clock does not count."""
        self._suspended_at = None
        self._tasks = []
        self._callers = []
        scheduler.loops.append(self)

    def time(self):
        return self.scheduler.now - self.lag_s

    def call_soon(self, callback, *args, context=None):
        handle = Handle(self, callback, args, context=context)
        self.scheduler.ready.append(handle)
        return handle

    call_soon_threadsafe = call_soon

    def call_later(self, delay, callback, *args, context=None):
        return self.call_at(self.scheduler.now - self.lag_s + delay, callback, *args, context=context)

    def call_at(self, when, callback, *args, context=None):
        # Like a real timer it fires a little late, so that a wait for the last billionth of a second ends.
        handle = Handle(self, callback, args, when, context)
        self.scheduler.at(max(when + self.lag_s, self.scheduler.now) + 1e-6, handle)
        return handle

    def post(self, time_s, callback, *args):
        """An event from outside the process, at the world's time."""
        self.scheduler.at(time_s, Handle(self, callback, args))

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None, **_):
        task = asyncio.Task(coro, loop=self, name=name, context=context)
        self._tasks.append(task)
        return task

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def is_running(self):
        return True

    def call_exception_handler(self, context):
        if self.alive:
            self.scheduler.errors.append((self.name, context.get("exception") or RuntimeError(context["message"])))

    def run(self, coro):
        """Start a coroutine here. Returns a future of the caller's loop, which cancels it if cancelled."""
        outer, task = asyncio.get_running_loop().create_future(), self.create_task(coro)

        def finished(_):
            if task.cancelled():
                outer.cancel()
            elif outer.done():
                task.exception()
            elif task.exception():
                outer.set_exception(task.exception())
            else:
                outer.set_result(task.result())

        task.add_done_callback(finished)
        outer.add_done_callback(lambda _: outer.cancelled() and self.call_soon(task.cancel))
        if self.alive:
            self._callers.append(outer)
        else:
            outer.set_exception(KilledError(self.name))
        return outer

    def pause(self, *, suspend=False):
        """Stop the process. With `suspend`, its timers stop too, as when a laptop sleeps."""
        if self.held is None:
            self.held = []
            self._suspended_at = self.scheduler.now if suspend else None

    def resume(self):
        if self.alive and self.held is not None:
            if self._suspended_at is not None:
                self.lag_s += self.scheduler.now - self._suspended_at
            held, self.held = self.held, None
            for handle in held:
                if handle.due is None:
                    self.scheduler.ready.append(handle)
                else:
                    self.scheduler.at(self.scheduler.now, handle)

    def kill(self):
        # A task that failed in this very moment has callbacks waiting, which would have taken its exception.
        waiting = *self.scheduler.ready, *(self.held or ())
        awaited = {id(argument) for handle in waiting for argument in handle.args or ()}
        # `gather` takes exceptions only once all of its tasks have ended.
        awaited |= {id(child) for task in self._tasks for child in getattr(task._fut_waiter, "_children", ())}
        for task in self._tasks:
            if self.alive and task.done() and task._log_traceback and id(task) not in awaited:
                self.call_exception_handler({"exception": task.exception()})
        self.alive = False
        self.held = deque(maxlen=0)
        for outer in self._callers:
            if not outer.done():
                outer.set_exception(KilledError(self.name))
                outer.exception()

    def dispose(self):
        for task in self._tasks:
            if not task.done():
                # Unwinding a task that was stopped dead may raise anything, and none of it happened.
                with contextlib.suppress(Exception, asyncio.CancelledError):
                    for _ in range(100):
                        task.get_coro().throw(asyncio.CancelledError())
