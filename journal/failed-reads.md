# A read that fails at a start

**Problem.** Any `OSError` while replaying a segment counted as corruption. One ENFILE, injected with `strace` into two replicas of three, moved both
intact logs to `damaged/` and stopped the region. Reading the code showed the same for EIO and EACCES on the snapshot's metadata, which takes the log with
it, and the opposite mistake for the end marker: an unreadable one counted as absent, which hid a lost write.

| Option | Result |
| --- | --- |
| Add ENFILE to the exceptions (only considered) | Fixes one error number. The list of harmless errors is open, and that of disk errors has three entries |
| Never treat a failed read as corruption (only considered) | The shortest rule. But btrfs and ZFS report a wrong checksum as EIO, so on them a replica would no longer repair itself |
| **Only EIO, EBADMSG and EUCLEAN, and only after attempts at 0, 0.1, 1.1 and 5.1 s** | Any other error ends the process, and the service manager restarts it |

One function makes the attempts for segments, the end marker, snapshot files and the headers of sealed files. An end marker that stays unreadable makes the
disk unverified. Of 20 test cases, four files with five kinds of error, all pass.

A repeated `fdatasync` succeeds after a failed one, because Linux has marked the pages clean. So a failed sync drops the file's cached pages, and the next
attempt reads what the disk has.

A disk error of over 5 s on most replicas at once still stops the region. The files are kept, and a [recovery](../docs/operations.md) loses no answer.

## Details for maintainers

**The rule.**

- A read fails at a start: A disk error that lasts 5 s counts as corruption. After any other error the process exits, and moves nothing

**Files that cannot be repaired by page.** If a file is missing, or the replica cannot go on without the corrupt page, it takes a whole snapshot from the leader. It may exit once to do so.
It keeps its log and its other files meanwhile, and counts toward commits and elections. A file with an I/O error
is used again if the next start can read it.

If no replica has a whole snapshot, they replay their logs to a common entry and repair each other there. The region stays
stopped if no other replica can read the same shifts, or if each replay needs its corrupt page before it reaches the next replica's snapshot.
