# A wrong date on eight holders erased earlier versions for good

**Found** by an independent tester of history. Eight clocks stepped 40 days forward and were set right again. Every earlier version was gone.

**Cause.** Holders freed by the date. We had argued that a step cannot be told from an outage. That is true, but a holder need not tell: it can put freeing off in both cases.

**Fix.** A version is freed by the sure date of `protocol/file/calendar.py`, which counts the server's running time and outlasts restarts. Listing still goes by the clock, so history is hidden while that is wrong.
Undecided copies go by the sure date too. They used to be dropped after a step of 30 days in either direction.

| Attempt | Result |
|---|---|
| One offset for each day of running | Holders with a stepped clock freed up to a day late, and `test_keeping.py` failed |
| **One for each step** | Chosen |

**Cost.** After an outage, expired versions keep their room for as long again, and 30 days at most. They are the first to give way. A server with history writes two small values every ten minutes.

**Left.** A clock that is wrong at the first start with this release, or for 30 days of running. At a full allowance, what has wrongly expired gives way first.

**Tests:** `test_a_wrong_date_on_eight_holders_erases_no_version` and the two after it in `tests/versions/test_dates_after_outages.py`, and the last of `test_rules.py`.

An independent tester of the fix found a leak. `cap` and `--forget-moved` did not see the hidden versions, which later returned with the keys of what had been moved out.
They now ask for expired versions too, by a trailing field of `GetKept`. The test is the last of `tests/versions/test_former_keys.py`.
