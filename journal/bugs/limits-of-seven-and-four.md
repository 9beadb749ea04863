# Open: what seven and four cannot decide

These known bugs were looked at again, for a cure that relaxes no quorum and hides no confirmed file. Each verdict is an argument; no cure was built.
Each has an expected failure, in `tests/simulation/test_open_limits.py` unless another file is named.

| Bug | Why it stays |
|---|---|
| A read of one liar and three that missed a save is old | Four honest holders of a grid that has made no such save give the same answers, and must be believed |
| So is one with a holder that has lost a save from both folders unawares | Its machine is as it was before the save. A save leaves two frames, its write and its notice, so one server that loses only its last frame does not cause this. Distrusting every disk after a power cut would keep four honest holders from serving |
| Four machines that are restored with their keys give an old version | The same, with nobody left to contradict them |
| A read shows an unfinished edit that is later dropped | The same answers fit a version that seven acknowledged, and whose parent has been freed. Refusing it would hide the confirmed content under it |
| `watch` gives a refused edit that its writer gives up | Demanding a notice would hide a ledger after every cancelled append. Never giving up would block a file that two took and five refused, and its deletion |
| A call without `once` takes effect in both copies of a process | Two calls send the same bytes |
| A write that reached two hides its file while two or three are away | It may have been saved on those five and two liars, and two shares do not give it back |
| Seven holders of a larger grid do not save alone, nor five of twelve serve | They may be liars and replaced holders |
| Three holders that withhold a fence keep a file from readers with the read cap | Seven fences leave three servers for a sleeping rival |
| An edit numbered 1 is applied again after another process has rotated its file (`test_counts_and_renames.py`) | The new file's real first edit is the same call. Left to try: keep the note of the move in the directory, for every device, and refuse both |
| Combined appends end as unknown beside a fast clock (`test_combining.py`) | Forgetting tags by count alone would keep 4 kB in every header of a file that once had a crowd |
| A device that outruns its processor queues without bound (`test_window.py`) | Refusing would fail edits that are saved today, on an idle grid. `drain` bounds the queue |
| A twin's copy stays charged if its writer dies (`test_kept_conflicts.py`) | Left to try: list the copy in a version before making it |
