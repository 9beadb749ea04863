# `coop enable` shut out retired servers that still had the shares

**Found by** an independent tester of the keeper's commands.

**How it showed.** A cooperative moved to new machines, and retired eight old ones instead of upgrading them. `enable` and `publish` exited 0 while those were still handing over. Files became unreadable, and `status` and `doctor` exited 0.

**Cause.** `enable` counted only the servers that the roster prefers. The keeper's tools speak every protocol, so they took a server that answered them for one that members could use.

**Fix.** `enable` counts a retired server until it has left, in every group that it has sat in. `publish` judges a roster that shuts a release out like one that revokes those servers: by each group's present holders and council.
For every roster it now also subtracts the servers that are shut out while they owe shares, since a slot moves before its shares do. `status` and `doctor` count a server that is shut out as down, and name it.

**Cost.** A server does not say which groups it owes shares of, so `publish` assumes all that it has sat in, and may ask for a wait that was not needed.

**Tests.** In `operations/test_upgrades.py`: `test_a_feature_stays_off_while_retired_servers_without_it_hand_over` and the two after it.
