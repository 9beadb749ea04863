# A device with four broken routes could never save on a grid of over ten

**Found by** an independent tester of the core, on 11 and 13 real servers that were all up.

**How it showed.** With no route to three holders and one other server, every save failed. With no route to four holders, it passed.

**Cause.** A device looked for relays only while fewer than seven holders answered, and only to holders. Since [the rule for three liars](one_liar_two_grids.md), a save also needs the other three or a poll, and a read an eighth or a poll.

**Fix.** When that poll fails, or has taken a second, the device asks its witnesses to relay to every silent holder and councillor.

**Cost.** Such a device's first save takes a second longer. While too many servers are down for a poll, devices ask for relays to them in vain, at growing gaps of up to a minute.

**Left.** A relay has 16 tunnels for each member. Two devices of one member that both reach only one server of a large grid can use them up. That was [mended later](introducers-out-of-reach.md).

**Test.** `tests/simulation/test_packets.py`: `test_relays_also_reach_the_councillors_that_a_save_and_a_read_need`.
