# Trash gave way to a save that was then refused

**Found by** a recorded run on 13 servers.

**Seen.** In the simulator, 15 of 16 removed files went for a save that could never fit.

**Cause.** Of over ten servers, each holds only some of a member's files, and may refuse by those alone. So the shortage was understated. After a retry that some had taken, the rest counted the save's own bytes twice.

**Fix.** The first time that a save needs room, the member's whole count decides how much gives way, and whether any does.

**Cost.** One more question to the servers. While shares are being handed over, that count can be too high: one run then refused a save that would have fitted.

A first attempt used the whole count only as a veto, at every try. A recorded run still lost trash with it.

**Test.** The last two tests of `simulation/test_giving_way.py`.
