# A missing newest pack went unnoticed after a kill

Found by an independent tester of the fixes to saving and the store.

**How it showed.** `status` said ten shares.

**Cause.** Replaying the log began a new pack under the missing one's number, so the chunks that an upload had there seemed
present. This had been noticed while writing [the first fix](missing-packs-pass-for-caught-up.md), and wrongly left as
harmless.

**Fix.** The packs that the log points to get their numbers before it is replayed.

**Test.** `tests/store/test_read_errors.py`: `test_a_missing_pack_that_only_the_log_points_to_is_noticed_too`.
