# One link kept a stolen home open

**How it showed.** `home:` had a writable link that led out of it. `rekey --unshare` then refused all of `home:`, so the thief's caps opened every private file, and it advised `--links`, which it lacks.

**Cause.** It took over the [refusal of `unshare`](../links-out-of-an-unshared-tree.md), whose purpose is that no such link goes unnoticed. But `rekey` names each one anyway, and exits with 4.

**Fix.** It keeps and names every link. The first fix did so only for links to named shares. A link in the trash is not named, so it gets a read cap, as in a plain `unshare`.

**Test.** `tests/operations/test_stolen_devices.py::test_a_writable_link_is_named_and_does_not_keep_the_rest_of_its_tree_open`
