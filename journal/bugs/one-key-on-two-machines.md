# Two machines with one key went unnoticed

**Found by** an independent tester of volunteers' mishaps.

**How it showed.** Each kept signing its address over the other's, and `doctor` found nothing.

**Cause.** A server corrected its address without asking who had changed it.

**Fix.** One that is overruled twice in five minutes logs an error, and `doctor` reports it. Neither stops, since
neither can know which is meant to run.

**Cost.** None.

**Test.** `tests/operations/test_mishaps.py`
