# Revoking a member shut out their namesake

**Found by** an independent tester of the operator's tools.

**How it showed.** After a succession without `members.json`, a row with one Jun Ito's mail revoked the other.

**Cause.** The rebuilt list gave one of the two the bare name, and a bare name won over any other fit. Mail addresses under another heading were passed over.

**Fix.** Every namesake in a rebuilt list gets the start of their id. A name or row that fits two members is refused, and an id picks one. Every command says when it takes a row for a member who is listed otherwise. Tables with mail addresses or parts of names under other headings are refused. `rekey --id` lists a former keeper's member beside a namesake, so it also works after `code --anew`.

**What is left.** If only one member of a name is listed, and without a mail, a row of that name with any mail is taken for them, with that remark. Nothing in the folder could tell otherwise.

**Cost.** Such tables need their heading changed.

**A second tester** found that the first fix took a bare row for whichever namesake no other row named, and let `--id` overrule a mail address. Both are refused.

**Test.** `tests/keepers/test_namesakes.py`
