# On a file system without fallocate(2), load made replicas exit

Case `log_without_fallocate_stops_replicas`, found by an independent tester (a model) on ext3. After 136,000 to 206,000 shifts, one or two replicas exited with EBADF.

**Cause.** Segments were opened write-only, and glibc's emulation of `posix_fallocate` reads a file's existing blocks. The call is made only under load, when the zero fill falls behind.

**Fix.** The file is opened for reading too. **Test:** `test_segment_is_created_where_fallocate_is_emulated`.

**Cost.** None elsewhere. The emulation writes each block synchronously, so such a file system stays slower; that was not measured.
