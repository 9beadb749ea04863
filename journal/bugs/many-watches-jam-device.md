# Over about 1,000 watches stopped all of a device's saves and reads

Found by an independent tester of the core.

**How it showed.** On a healthy grid an append ended as unknown. Watches that had been closed counted for 25 s more.

**Cause.** Each watch waits at its witnesses, and a server takes 1,024 requests at a time from a device.

**Fix.** A device keeps at most 768 waiting at one server, and polls further files about every ten seconds. That also works with
servers of 0.4.0.

**Cost.** Those further files' changes come up to 15 s later.

**Test.** `tests/simulation/test_many_watches.py`.
