# Servers that left took members' enrolments with them

**Found by** an independent tester of the operator's tools.

**How it showed.** Seven of ten servers were replaced while a member was away. The next succession shut the member out.

**Cause.** Only a running device gave its enrolment to new registrars.

**Fix.** A server copies the enrolments that four of a group's present or former councillors have: when it starts, when it joins the council, and when one of them leaves. A leaver counts as needed until seven that stay have each of its enrolments.

**An idea that was dropped.** Copies were to keep their sources' times, so that `--stolen` would not discount them. But a thief with the keeper's key can admit four servers, which would then backdate the thief's key for any member on every honest server. So a copy counts from when it was made, and the sources' time only orders a member's keys. If the theft may be older than nearly all of a member's registrars, `take-over` names the member as needing `rekey`.

**Cost.** A new request, `ShareEnrolments`, and one more field in an enrolment. Once trustees are named, each start fetches the enrolments of the server's councils from all their members: by reckoning, about 5 MB with 40,000 members and 1,000 servers. Servers of 0.6.0 neither give nor take copies.

**A second tester** kept a server from leaving, as a member with more keys than a registrar has room for. A leaver no longer waits for such members, or for revoked ones.

**Test.** `tests/keepers/test_handover.py`

## The model

`model/enrolments.py` was written afterwards. It runs these rules with three lying newcomers, three missed answers and a thief. They hold, and fail if a leaver is content with six or a copy keeps its date.

It also shows a limit. If only four honest servers have an enrolment and one is away, a leaver does not take it for owed, and the member needs `rekey` after a succession.
Waiting for whatever absent servers might have would let any member keep a server from leaving, by enrolling with three. It is an expected failure in `tests/keepers/test_handover_model.py`.
