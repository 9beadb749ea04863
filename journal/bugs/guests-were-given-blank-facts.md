# A succession made `server leave` say that all was handed over

**Found by** an independent tester of the operator's tools.

**How it showed.** The keeper was replaced while eight of a file's holders waited in `server leave`. All eight said "Every share is handed over". Once their folders were deleted, the file was lost.
Likewise, a device's first `check`, `repair` or `--salvage` after a succession said that a healthy file had no shares.

**Cause.** A caller that has missed a succession is a guest. Servers give it a status of zeros around their roster's serial, which `leave` read as no groups left. They refuse its other requests, which `check` read as no shares.

**Fix.** The census turns a guest's status into a refusal, but for the callers that want only serials. A guest's status names one group, for the sake of commands of 0.6.0. `leave` reads the folder's roster again at each poll. An inquiry that is turned away waits for the new roster and asks again.

**A second tester** found that `doctor` told a member whom the succession had shut out that all servers were down. The census now asks again once it has the new roster.

**Test.** `tests/keepers/test_handover.py`
