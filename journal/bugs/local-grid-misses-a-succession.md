# A local grid called its servers silent after a succession

**Found by** an independent tester of the keeper's commands.

**How it showed.** After `coop take-over`, `grid status` called every server silent. `grid down` and `grid up` then waited 180 s, exited with 3 and stopped the servers. Any other command in the grid's home ended it.

**Cause.** These commands ask as the home's device, by its roster. Servers tell a device with a former keeper's roster only that they have a newer one, and the commands never fetched it.

**Fix.** They take the newer roster when a server names one, and ask again.

**Test.** `keepers/test_live.py::test_a_local_grid_knows_its_servers_although_its_home_has_not_heard_of_a_succession`.
