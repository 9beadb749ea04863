# A held version stayed on stand-ins, and a restore gave the one before

Holders that return now take their slots back at once, and copy afterwards. A random schedule was aimed at that: four holders go
away, a save reaches their four stand-ins and three liars, and then midnight, a thief's erasure, the return and repair come in any
order. In one run of 18, reading that midnight gave the version before the save, and still did five minutes later.

No byte was lost. A holder adopts a hold that four servers list, and each stand-in offered its copy only to its own successor. That
one asked the holders and the *former holders*, but the list of those leaves councillors out, since readers of current versions know
them anyway. So every successor saw one lister, adopted nothing, and the stand-ins waited until the hold ended. Devices went by the
same list, and did not count the stand-ins either. The model of holds has no council, and so could not show it.

| Change | Why so |
|---|---|
| If one to three list a midnight, a holder asks all former holders | Asking them for every file would cost several more requests for each, in the repair after a storm |
| A device that asks for holds is always told all former holders, and asks those that four holders name | Nothing shows a successor that a hold is on its way, so the device cannot wait for a sign. It costs one more round trip, in groups whose slots have moved |

Counting every councillor was rejected, since three lying holders could then bring in a fourth liar that has never held a slot.

## What is left

- **An edit that is not yet whole.** A stand-in takes only the changed chunks. Until repair has brought the rest, a device cannot fetch that
  version, takes it for a failed save, and gives the one before. Refusing instead would let three liars and one failed save block a restore.
  The cure is for devices to borrow chunks from older copies, as servers do. It has a strict `xfail`.
- **A copy can keep too late a day.** A holder asks again only while *holders* are silent. If one of the four listers is a former holder
  that is down just then, the copy stays dated today. The four still hold the version, so this costs margin, and only until the next midnight.

`python -m tests.simulation.blackouts` is a broader schedule from the same search. In 128 runs it found no fault, and not this one either.
