# A large map is written in pages, in a pack of its own

## The problem

Edits at random places of a 2 GB file are the main job on a real file, and they [cost a server 43 ms each](gaps-as-bitmaps.md#measured) after 70,000 places, against 1.6 at first.
Each edit splits a segment, so a region's map grows from 511 nodes towards 16,000. Sixty of those outgrow the cache of 200,000 nodes, and the fetch before each edit then decoded a whole map for a path of 14 nodes.

## Options

| Option | Verdict |
|---|---|
| A larger cache, or one of encoded maps | Moves the cliff to a larger file or to several. A miss still reads 1.5 MB |
| Smaller regions | The row would list 2,000 maps, and is written at every checkpoint |
| **A map of over 1,024 nodes becomes a short top and pages of about 256** | Chosen. A page is an ordinary map, so folding and cleaning only have to put the pages back in. Files that were saved whole are as before |

**Pages alone left a second fault in view.** From 80,000 places on, an edit still rose to 2 ms. Maps shared packs with new records, and soon died. Cleaning such a pack moved a few records of every region,
which wrote all sixty maps again, which filled the next pack. In 20,000 edits the cleaner wrote 330 maps, where folding needed 120. Large maps now go into a pack of their own, which mostly dies whole.

## Costs

A cold chunk of a heavily edited region takes a third read. Folding or cleaning such a region still holds the loop for some tens of milliseconds.

## Measured

`bench/random_edits.py`, on the store alone. It is processor time, on a machine with a load of 30 to 40 on 32 cores.

| µs for an edit with its fetch, in the 20,000 up to | 20,000 | 40,000 | 60,000 | 100,000 | 180,000 |
|---|---|---|---|---|---|
| 0.5.0, two runs | 320, 297 | 1,789, 1,848 | 5,528, 5,875 | stopped | |
| Pages alone, two runs | 373, 341 | 555, 532 | 632, 612 | 1,475, 1,853 | 2,052 |
| With their own pack, three runs | 360, 404, 335 | 583, 590, 474 | 706, 676, 634 | 739 | 986 |

The fetch levels off near 300 µs, which is one page's decoding. The rest is folding, which grows with the maps until every chunk has been edited.
The limit is about the first column. The whole grid's figure (`bench/scattered.py`) was not measured again.
