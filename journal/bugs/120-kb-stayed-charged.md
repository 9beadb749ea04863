# About 120 kB stayed charged after everything was deleted (K90)

**Found by** the outside record check, in a few runs under faults. Their disks were not kept, so the cause is not known.

**It has not recurred.** [Seven recorded runs](late-filing-uncounted-a-restored-name.md) did not show it. Four more were aimed at it, with harsh faults for 150 s and a third of the usual pauses between calls. An empty account takes 15 to 35 kB.

| Seed | Servers | Devices | Calls | Devices killed | Most charged at the end |
|---|---|---|---|---|---|
| 6511 | 10 | Four processes of copied devices, two of whole saves | 3,810 | 16 | 20 kB |
| 6512 | 10 | Copies, whole saves, trees, front ends, synced folders | 8,996 | 14 | 35 kB |
| 6513 | 14, with churn | Five processes of copied devices, one of whole saves | 2,553 | 12 | 20 kB |
| 6514 | 14, with churn | Copies, whole saves, trees, front ends, a tight quota | 3,837 | 6 | 29 kB |

Only seed 6511 had a violation, [of another kind](overtaken-save-is-thin-in-history.md).

**The likeliest cause** is [a twin's copy whose save has died](twins-copy-stays-charged.md), which is open and has an expected failure. One of the documents that the check's copied devices save has 77 to 115 kB, so an empty account and one such copy make about that amount. That is an inference.
