# A repeated `take-over` let a stolen device in again

**Found by** an independent tester of the operator's tools.

**How it showed.** `take-over --not-stolen` was cut off after signing. The keeper then published a `rekey`. The second run undid that without a word.

**Cause.** A second run published whatever the first had signed.

**Fix.** Until some server shows the successor's signed roster, a second run asks and checks everything again. It signs anew under the next serial, so members who have enrolled meanwhile stay. Without a theft, one server's later roster is enough to refuse, and the servers are asked once more just before the roster leaves.

**What is left.** A roster that the former keeper publishes within the second or so between that last question and the sending is still undone.

**Test.** `tests/keepers/test_cut_off.py`
