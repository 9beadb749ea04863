"""Bugs to plant in the product, to show that the simulator and the checker can fail. Each is a context manager."""

import contextlib
import inspect
import pkgutil
import textwrap


def edit(target, old, new):
    """Replace text in the source of one function, method or property, wherever it has been imported to."""

    @contextlib.contextmanager
    def planted():
        function = pkgutil.resolve_name(f"tenfold.{target}")
        function = getattr(function, "fget", function)
        source = textwrap.dedent(inspect.getsource(function))
        assert old in source, f"{target} no longer contains {old!r}"
        scope = dict(function.__globals__)
        exec(source.replace(old, new), scope)
        changed, original = scope[function.__name__], function.__code__
        function.__code__ = getattr(changed, "fget", changed).__code__
        try:
            yield
        finally:
            function.__code__ = original

    return planted


BUGS = {}
