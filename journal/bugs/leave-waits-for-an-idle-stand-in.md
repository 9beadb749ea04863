# `leave` waited for a stand-in that it never asked

**Seen.** On 14 servers, with one off and a few short absences behind them, `tenfold server leave` still named 5 to 13 files after 90 s. It would have waited 18 hours.

**Cause.** A leaver frees a share only when its successor has it, and every other share on that successor's disk is covered too, since one disk counts once.
The successor had earlier stood in for the server that was off. That slot's next stand-in put off copying, as stand-ins do. The leaver hurried only its own successor.

**Options.** A stand-in could stop waiting whenever anybody keeps a surplus copy of its slot, but that is nearly always, and putting off saves most of a short outage's traffic.
So the leaver now follows the same chain as its check does, and hurries each stand-in on it. That costs one more question for each file that is still owed.

**Test.** `test_a_leaver_hurries_the_stand_in_whose_shares_its_successor_still_keeps`.
