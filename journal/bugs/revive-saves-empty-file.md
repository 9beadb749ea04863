# A revival that met an outage saved an empty file

**Found by** an independent tester of the core, on real processes.

**How it showed.** Seven disks were lost, and `revive` was uploading 120 MB when four servers stopped and one of them came back. It exited with 3. The file could then be read, and was empty.
What `--salvage` had given was gone.

**Cause.** The second attempt failed, since the last save's servers were silent. An edit that has been sent and then fails is settled by saving a version that repeats its base. A revival has no base, so that version was empty.
The same went for a `create` whose source failed at the second attempt, and for a deletion without a base that was refused.

**Fix.** Nothing is saved for a failed edit that has no base. An outage is waited out as usual, and then the outcome is reported as unknown.

**Looked at, and sound.** Conflicts, `unshare` and the rescue of an edit to a replaced file create an empty file first, but nothing names it until it is filled. `put`, `cp`, WebDAV, fsspec and the mount's `O_TRUNC` save one version.

**Test.** `tests/simulation/test_revivals.py`: `test_an_outage_during_its_upload_leaves_what_could_be_salvaged`, and the one after it.
