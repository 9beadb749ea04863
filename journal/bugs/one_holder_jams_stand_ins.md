# One holder could keep every stand-in from replacing dead holders

**Found by** an independent tester of the guards against liars.

**How it showed.** A holder kept inviting the stand-ins to its own slot. With four holders dead, saves failed for as
long as that went on.

**Cause.** A stand-in kept one invitation, and dropped all others meanwhile.

**Fix.** It keeps each holder's latest, and takes them in turn. A holder whose invitations fail may interrupt a planned
copy ever more rarely. I could not make those interruptions stop a small move in the simulator, so that rule has only a
test of its own.

**Cost.** A replacement can wait for one false invitation from each liar.

**Test.** `tests/simulation/test_false_invitations.py`
