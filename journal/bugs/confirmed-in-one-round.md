# Saves were confirmed in one round, which left four ways to lose or miss them

**Found by** the project's own audit and models, and listed as limits of one round.

**How it showed.** If a save's notice was lost: one liar could displace a confirmed twin; with five of its seven gone the file went
back a version with no error; `watch` could lack it; and the text that it removed could stay.

**Cause.** Only the writer had seen the seven acknowledgements, and it told its caller before it told the holders.

**Fix.** A call returns when seven witnesses have the notice on disk. Under a standing claim they must have granted no higher claim,
and know the header. Otherwise the writer claims, looks for its tag, and saves an empty change. `model/notices.py` shows that both
rules are needed and that three liars cannot beat them. A verdict on twins need not be raced, since a notice overrules it.

A claim that was made during the call needs only the seven notices. Only a copy of that very call can share it, and asking for more would
double each turn on a busy file. Dropping standing claims instead would have ended twins, but none of the other three.

What cannot be had:
- A 0.4.0 server answers before it stores, and must be counted or no grid could upgrade. It is one of the three liars here.
- Readers still may not pass over a version without a notice: the brief calls seven acknowledgements a save, and 0.4.0 devices act on that.
- With liars and twins, the notice of a call that has not returned can be overtaken, so `watch` can give a version that is dropped.
  That would take a third round, for readers.

**Cost.** One round trip for each save, and for each holder one signature and one sync. A member who is revoked between the rounds gets "unknown".

**Tests.** `tests/simulation/test_second_round.py`, `tests/protocol/test_notices_model.py`. Tests that need a confirmed save without a notice
now use `world.lose_notices()`, and the checker excuses a displaced twin only in those.
