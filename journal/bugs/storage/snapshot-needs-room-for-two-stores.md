# A replica whose store filled over half its disk never rejoined

Case `snapshot_needs_room_for_two_stores`, found by an independent tester (a model). The replica repeated its download four times a second, each time until the disk was full.
An absent replica has since [kept its files](absent-replica-downloads-store.md), which left those that lack a file or have set a corrupt snapshot aside.

**Cause.** The old store stayed until the new one was installed.

**Fix.** After a write has failed for lack of space, the member deletes its stored or quarantined snapshot's files, but only if:

- a majority of the group, without itself, has offered whole snapshots within half a second;
- it has not offered its own for 2 s, so two members never rely on each other. If both wait, the lower slot goes first;
- the stored files are at least as large as the rest of the download.

It keeps its log, and is then like any member that lacks a file. No message is new: a follower already answers any request for a chunk with its offer.

**Failed attempts.** With the slots alone deciding, a waiting member never answered one that lacked a file, whose offer it needed. And a download that could not finish delayed the leader's next snapshot
for 120 s, which a member without a file needed. The simulated test showed that, and such a request now ends the delay.

**Tests.** `tests/raft/test_download_space.py`.

**Cost.** The region has one copy of its history fewer during the download, as after a wipe.

**Open.** A recovery keeps the old log in `raft-before-*`, which may have the only copy of what it gave up, so only an administrator deletes that. Reusing its files was considered, but a rolled-back disk can
have another history in the same epoch.
