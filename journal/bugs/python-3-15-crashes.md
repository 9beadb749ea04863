# On Python 3.15, every command that touched a file crashed

**Cause.** The device's cache gave `sqlite3.connect` its timeout by position. 3.13 and 3.14 warned of that, but the tests ran only on 3.11.

**Fix.** It is given by name. `make test-newest-python`, which CI runs, installs conda-forge's newest Python and runs about 350 tests of the commands, servers, repair, mount, synced folder and connectors.
Deprecations are errors there, also in the processes that the tests start. The Python is not pinned, since noticing a new one is the purpose; the packages are.

**The rest of the kind.** About 700 tests ran once in that way, and mypy looked for deprecated calls as of 3.15. Neither showed another in the product.
One test forks a threaded process on purpose, which Python deprecates, so it is not in the set. The tests' byte counter used `os.memfd_create`, which conda-forge's build lacks.

**The option that lost** was an upper bound on Python. It would refuse releases that work, and show nothing of the next removal.

**Cost.** About four minutes of CI on a busy host, and CI needs `micromamba`.
