# Hundreds of failed saves blocked a file (K53)

**Found by** the review of 0.6.0's limits.

**How it showed.** Failed saves had left 1.1 MiB of headers on four holders, which the others could not fetch from. Those four refused every further version, so no save reached seven.

**Cause.** A holder keeps the last quarter of a file's room for repair. It could not tell one more hopeless write from one that would be saved, and so end the pile.

**Fix.** A writer that is refused for room sends the same request once more, if those holders and the ones that have stored it make seven. A holder remembers the last 32 versions that it has so refused, and gives their repeats a sixteenth more. Repair keeps three sixteenths, about 70 of the largest headers.

No message or stored format changes. A refusal for room changes no state and proves nothing, so the repeat is a write that arrives late, which every model of saving allows at any time. A 0.6.0 holder refuses it again, and a 0.6.0 device sends none.

**Checks.** The models have no limit on headers, so the product's code ran in 164 of the simulator's fault schedules with room for 3,200 bytes. In half of them every other holder remembered nothing, as 0.6.0 does.
Holders refused 1,894 writes, and 37 schedules had 105 rounds of repeats. Five schedules failed at so small a limit, and the same five fail in the same way without the fix.

On real processes, a script wrote 728 versions to four holders, which is the real limit, and the servers were split four from six.

| Of the four, on 0.6.0 | Device | `put` |
|---|---|---|
| None | New | Saved after 37 s |
| Two | New, 3 MB | Saved after 38 s |
| None | 0.6.0 | Unknown outcome: only six confirmed it |

Devices of both releases read what was saved, and saved again once the split had ended.
The script first numbered its versions in a row, as if under one claim. The four were then busy for a minute or more, also on 0.6.0. With a claim for each, as failed saves have, they were not.

**Left.** An edit in place still needs its base on seven holders, as after a single failed save. Repeats that are themselves cut off can use up their sixteenth.

**An earlier attempt** had a full holder drop its oldest unconfirmed versions: see [the limits](../attempts-at-the-limits.md).

**Tests.** `tests/simulation/test_crowded_out.py`
