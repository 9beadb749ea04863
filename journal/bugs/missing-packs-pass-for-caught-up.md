# A data folder that was restored in part passed for caught up

Found by an independent tester of the operator's tools.

**How it showed.** With most packs missing, `status` said "All is well". Doing that to eight servers in turn lost nearly every
file.

**Cause.** A missing pack was met only as rot, chunk by chunk, by a scrubber that takes up to two weeks.

**Fix.** The start compares what rows use with each pack's size, and marks exactly the chunks that lay in what is gone
(`store/shortfall.py`). Repair and `status` see them at once.

**Tried or weighed in vain.** Marking whole copies would have hidden their sound chunks from readers. A pack that is cut short,
but is still longer than its live bytes, is left to the scrubber: finding that would take decoding every tree at every start.

**Test.** `tests/store/test_read_errors.py`: `test_chunks_in_packs_that_are_gone_are_known_to_be_missing_from_the_start`.
