# A replica crashed after it had merged totals

**Found by** a developer (a model), in a run at 250,000 requests a second on separate machines. No release had it.

**How it showed.** A leader ended without a log line, 0.2 s after it had written a merged `totals` file. Linux reported a segmentation fault in a background thread.
The instruction bytes in that report occur in one compiled kernel, `read_records`.

**Cause.** After a merge, `Maintenance.run_once` passed every new file on to be indexed, `totals` too. The older indexes each skipped those. The new load bounds selected files by their zones,
and that of a `totals` file covers every status. So its pages were decoded with the columns of rows. The widths were then arbitrary, and the kernel read up to 250 KB past its pages. It crashed only where the heap ended.

**Fix.** Only files of rows are passed on, and `iterate_blocks` raises an error for any other.

**Test.** With that error alone, `test_store_agrees_with_a_dictionary_through_seals_merges_and_restarts` in `tests/reservations/test_store.py` fails for all four seeds.

**Wrong guess.** That [the lookahead's thread](../../search-lookahead.md), which first ran under full load there, had corrupted the heap.

**Cost.** None.
