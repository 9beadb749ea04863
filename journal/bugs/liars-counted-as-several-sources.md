# Two liars could pass for four sources (K85)

**Found by** a review of the code, which called the function. It was not run on real processes.

**Cause.** A holder that said both that it had kept its slot and that it was in debt for it counted twice. Two liars that named each other were then enough to adopt a group from.

Liars beside stand-ins that vote early had been argued, and never searched. The search found a second way: a liar that is also the predecessor of honest stand-ins in debt speaks for each of their slots.

**Fix.** A debt counts only from a server that has kept no slot. Toward the four or seven sources, each server counts in one source only.
Once every holder has answered, four slots still do, since no further answer could come.

**Other counts.** Witnesses, denials, polls, certificates, receipts and juries were read again. Each counts a set of keys.

**Cost.** A joiner may wait for one more holder where a predecessor has moved to another slot.

**Test.** `tests/protocol/test_sources_model.py`.
