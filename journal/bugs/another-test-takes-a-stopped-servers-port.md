# A killed server of a local grid could not get its port back

Found by a full run of the suite: `cluster/test_rot.py` failed once with "cannot listen on 127.0.0.1:18989".

**Cause.** 18989 is a port of the stored 0.5.0 grid. The test of stored grids listened on every other port of those, to stand for another program, without looking whether a running grid had noted the port.
The first guess was the outside cases that ran meanwhile. They have network namespaces of their own.

The product had the like mistake: `grid start` after `grid down` listened on ports that were no longer noted, so another grid could take one while its server was stopped.

**Fix.** `grid start` notes its servers' ports. Tests take only ports that they could note, and those that start single servers later stop them without giving the ports up.

**Test.** `operations/test_local_grid.py::test_a_server_that_is_started_after_down_gets_its_port_back_when_it_is_killed`.
