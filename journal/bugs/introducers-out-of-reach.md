# Closed servers were lost with their introducers (K57, K103)

**Found by** an independent tester of servers under stress, and the last two by a review of the project's documents and journal.

**How it showed.** The last running introducer could not call the servers that it introduced, and stayed `catching up`. When all three open servers were renumbered, a device never found the seven closed ones again. A closed server whose two introducers died was away for 25 s. Two devices of a member could use up a relay's 16 tunnels.

**Cause.** Callers knew an introducer only by its public address, which many routers do not loop back in, and sent openings nowhere else. A closed server heard from its introducers only every 20 s.

**Fix.** An introducer next door is tried at its inside address in every other round, and a server knows from its last run that it lives at its own address. When all introducers have been silent, the opening also goes straight to the server. Introducers are checked every 4 s. A member gets 64 tunnels while a relay is less than half full.

**What is left.** Behind stricter routers than cones, nothing can reach a server whose introducers have all moved, so the handbook asks for one open server with a name. A server whose introducers both die is still away for up to 10 s.

**The first symptom outlasted that fix.** On real routers, an independent check of 0.7.0 saw the last introducer stay `catching up` in six of seven runs. In most, it announced a new address a second after its restart.
The server introduced itself to the closed ones at its inside address, so that is where they saw it, and said so in their answers. It took their word for its public address, concluded that it had no router, and withdrew the inside address on which those very calls depended.
Their welcomes also pushed its public address out of the ten that it remembers. It now ignores both kinds of report.

**Cost.** About 90 bytes a second for a closed server, by reckoning.

**Test.** `tests/net/test_moved_introducers.py`, `tests/cluster/test_relays.py`, `tests/homes/test_closed_servers.py`

**Its test failed in one run of ten, for another reason.** The member could not join. The narrower rule for [inside addresses](new-address-taken-for-an-inside-one.md) was suspected first, and then the new marker for invitations.
But in all three failures the invitation named seven of the eight closed servers. It had been printed before they knew that they were closed, and 8 of the 120 ways to choose seven leave out both open ones. Printing the code again for each try mended the test, but a review found that this hid the bug. Now, if only a few servers answer the keeper, a code names those first.

With that mended, 2 of 26 runs side by side failed at the step that the test is about: the restarted server was not up after 60 s. It announced no new address in either, so it had not withdrawn its inside address. That was a second cause of the first symptom.

**The second cause was in the closed servers.** With twelve copies side by side, the restarted server was up after either 4 s or 19 to 30 s, and it took long whenever its restart had taken over 2 s.
A trace showed that only some of the eight had opened a flow again. The others had given it up, asked the dead introducer, since that had failed longer ago, and gone to sleep.
The sleep was the gap of their search for a *second* introducer, which doubles up to ten minutes, and losing the first did not shorten it. Their heartbeats showed the server back, but that woke only a flow in use.
The first guess, that it again forgot its own address, was wrong.

Now losing an introducer begins the gaps anew, and a server that lacks one asks a fellow as soon as heartbeats show it back. Such fellows are asked after the usual candidates, or two liars could keep their places by pretending to restart.
Sending to the last introducers every 4 s for ever would have mended this test too, but not the case in which the other open server returns.

**The test failed once more in eleven runs, at a load of 220.** The member could not join. The code had been printed while the servers were still starting, so that none answered the keeper, and it again left out both open ones.
A code that is printed with no word from any server now names ten, which makes it about a quarter longer. The test is `keepers/test_early_invitations.py`. The test of a changed address passed all of the same runs.
