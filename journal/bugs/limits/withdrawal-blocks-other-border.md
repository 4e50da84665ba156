# A withdrawal blocked another sender's document with the same mRID

Found by an independent tester (a model) as `withdrawal_blocks_other_border`, a regression of [remembering withdrawals](withdrawn-document-raises-limit.md).
After a withdrawn document for north to south, another sender's document for south to north was refused as superseded.

- **Cause.** `line load` sends a withdrawal to all of the caller's directions, and a document's key was its `mRID` alone, which is unique only for each sender.
- **Fix.** A withdrawal's key includes the sender. A load names that key too, and the region checks it with and without the sender. Loaded revisions keep the plain key, so those that are already stored still count.
  An archive no longer drops a document because another sender's has the same `mRID` and a higher revision.
- **Only considered.** Sending a withdrawal only to the directions of its series would let an earlier revision with more series raise a limit.
- **Cost.** About 27 bytes for each document of a load. A load that names no sender, as one by release 0.5.0's client, is not blocked by a withdrawal that names one. Two senders that load one `mRID` into the same direction still share its revisions.
- **Test.** The last two tests of `tests/reservations/simulation/test_withdrawn_documents.py`
