# Servers that joined after a quota was lowered dropped its history

**Seen.** By an independent tester of the operator's tools. A member's quota was lowered below their six earlier versions, and eight servers were then replaced by the guide. Each `leave` said that every share was handed over, `status` said "All is well", and none of the six could be read.

**Cause.** With trustees, history keeps [its former room for 31 days](a-thief-lowered-quotas-and-borrowed-an-approval.md), but only servers that had seen both rosters knew of it. A newcomer answered that the version had given way, and the giver took that as leave to free its share.

**Cure.** Both ends have changed.

- A newcomer asks the 16 longest-serving servers and the 16 that retired last what they remember, by a new last field of `News`. It needs four that know, or nearly all to have answered. Of seven that know it leaves out the three highest, so liars can neither hide a lowering nor make one up. Until then it takes every quota to have been lowered from any size.
- A giver that remembers a higher quota for the file's owner takes "has given way" to mean "has no room", and keeps its share. That covers a successor which runs 0.8.0, or was off during a whole loan. `model/handing.py` loses a version without this.

**What failed.** The first cure only had a newcomer assume, for all 31 days, that any quota had been lowered. That ended the case. But a tester then grew a grid to 14 and saved more than the allowance. Above ten servers each holder cuts by the total that the others report, and the four newcomers never cut. So the ten others dropped everything.

Never freeing a version that has given way was argued against. At a full allowance, holders always differ by a version or two, so most leavers would wait for weeks.

**Cost.** Up to 32 requests when a server joins. A leaver waits until the version expires if its successor has no room for it while the quota counts as lowered. `status` says so. Release 0.8.0 does not answer the question, so a newcomer among such servers bounds history only by its disk until four are upgraded. Meanwhile it reports no more history to their audits than any allowance leaves it.

**Tests.** `keepers/test_lowerings.py`, and `versions/test_rules.py` for the model.
