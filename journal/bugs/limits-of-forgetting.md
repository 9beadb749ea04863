# Open: what servers that have forgotten cannot tell

Each has an expected failure in `tests/simulation/test_server_limits.py`, but the third, which is in `test_open_limits.py`.

**Eight founders lose both folders and join again, while the other two are off.** Their keys, invitations and empty disks are byte for byte those of a new
cooperative in which two volunteers have not started, and they hear the same from the network. So they do the same in both cases. Waiting for all ten
would let one absent volunteer hold up every new cooperative, and ten rebuilt founders would still found it anew. The two that are off have too few shares to give any file back.

**Four machines are restored with their keys, three others missed the last save, and the three that have it are down.** The seven that answer are exactly as
they would be had the save never been made and the power failed. In that case they must serve, or no grid could restart with a server missing. The
four count as liars, which is one more than any seven of ten can outvote.

**A joiner with six honest sources keeps a file that a seventh invented.** Six denials and one header are also what it hears of a real save, from three liars and three
that missed it. Dropping the header later, once seven deny it, was weighed: servers that reach back only to a new era deny old files in the same words. It costs only memory.

**A former holder keeps a group's headers.** Dropping them would lower its sequence numbers, which the brief forbids, and turn its answers about doubts into false denials.
Moving them to the graves was begun, and dropped with only the job that picks the headers written. Repair's scans and counts skip graves, so a server that took the slot again would
count as complete unless it first took them all back, and a state with votes or with no saved version could not go at all. Every slot that moves would run that code, for a gain in memory alone.
