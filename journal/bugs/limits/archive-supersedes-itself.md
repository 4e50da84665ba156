# An archive with one mRID from two senders superseded itself

Case `two_senders_block_archive`, found on real processes by an independent tester (a model). No release had it. The first `line load` reached only one of two regions, and its repetition was refused, so the other kept its old limit.

- **Cause.** Since [withdrawals name their sender](withdrawal-blocks-other-border.md), the reader keeps both senders' documents, but a direction stores one revision for each `mRID`.
- **Fix.** The reader refuses a schedule with two revisions of one `mRID`, before any region changes, and names both senders.
- **Only considered.** Storing revisions by sender. Release 0.5.0 and its clients store them without one, so an outdated revision could pass unless a third key tracked those loads.
- **Cost.** Two senders who use one `mRID` for the same direction need an edit of one document.
- **Test.** The last test of `tests/reservations/simulation/test_withdrawn_documents.py`.
