# A confirmed twin was dropped without a conflict while five of its holders were paused

**Found by** an independent tester of the protocol, on real processes, with no liar.

**How it showed.** With all servers back, the confirmed text was neither in the file nor in a conflict.

**Cause.** A writer kept a twin only if three of the servers that answered had its shares. The others were away, and their
stand-ins had only its header.

**Fix.** `twins.out_of_reach`: the save fails as unavailable while the holders that are silent or replaced could make up the four honest
shares of a saved twin. A twin of the writer's own attempt is exempt, or copies that race would block each other.
Waiting for silent holders even after a recorded verdict blocked saves with three servers down (`test_twins.py`), so then only
replaced ones count. Two liars and three silent holders can thus still drop a twin that a 0.4.0 device confirmed.

**Cost.** A dead copy's twin on one or two holders blocks saves while three others are away, as any such write does.

**Test.** `tests/simulation/test_passed_over.py`, and "shares that are away are not awaited" in `tests/protocol/test_twins_model.py`.
