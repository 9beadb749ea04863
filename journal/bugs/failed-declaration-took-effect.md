# A declaration that had failed gave the disks up

**Seen.** On ten real servers, seven ran on new disks and the tenth was stopped. `tenfold server declare-lost` waited 30 s and exited with 3: "every holder must run or be revoked first".
The tenth was started, and within seconds the group had begun an era. The real disks, put back then, were refused as only salvage.

**Cause.** The command sent its declaration four times a second until it gave up, and servers remember one for 30 s.

**Fix.** The command declares a group only once all its holders answer or are revoked, so exit code 3 means that the waiting groups were left alone. If a declared group is still waiting at the end, it exits with 5.

**Not chosen.** A message that withdraws the declaration can be lost, and cannot stop a bid that is under way. Watching for 30 s more would make the answer true, but would still give the disks up for someone who had pressed Ctrl-C.

**Left as it is.** A member's `revive` declares the disks lost even if it then fails. Only the new era shows whether anything is left to revive.
