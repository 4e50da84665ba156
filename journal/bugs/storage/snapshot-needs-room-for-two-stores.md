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

**The first fix was incomplete.** A replica renames a corrupt sealed file before it stops. The deletion counted that file's size, but used its old name, so the file stayed and the download still failed.
A developer (a model) found that by reading. 658d36f1 deleted the renamed file under the same conditions, and was undone before the release:
an independent tester (a model) corrupted one other page on both peers, unnoticed, and the deleted file had its last readable copy (`set_aside_file_is_last_copy`). An offer shows only that a peer lacks no file.
By reading, the deletion of intact files has the same gap, if both peers have the same rows corrupt. Having the source verify the remaining files first would close it, and was not built.

**Open.** A recovery keeps the old log in `raft-before-*`, which only an administrator deletes. The `action` of a replica with a full disk now names it. These options were only considered.

| Option | Why not |
| --- | --- |
| Delete it under the conditions above | They never hold: only the founder has a snapshot, and the group commits nothing until a second replica has downloaded it |
| Delete its snapshot if that ends before the founder's copy | Its later entries may be confirmed. Until the rebuild has ended, nothing shows that another region still has them, and without the snapshot no recovery can use them. After a rollback, equal indexes prove nothing either |
| Keep its sealed files as the new log's | A rolled-back disk can have another history in the same epoch, and replicas would then give different answers |
| Let the founder rebuild alone, like a promoted standby, and delete afterwards | It is safe, but changes every recovery's elections |
