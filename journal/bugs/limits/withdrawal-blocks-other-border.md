# A withdrawal blocks another sender's document with the same mRID (open)

Found by an independent tester (a model) as `withdrawal_blocks_other_border`, a regression of [remembering withdrawals](withdrawn-document-raises-limit.md).
After a withdrawn document for north to south, another sender's document for south to north was refused as superseded. A CSV file or `line set-limit` still works.

- **Cause.** `line load` sends a withdrawal to all of the caller's directions, and a document's key is its `mRID` alone, which is unique only for each sender.
- **No fix was tried.** Two were considered. Sending it only to the directions of its series would let an earlier revision with more series raise a limit. A key with the sender would not match the revisions that are already stored.
- **Test.** `tests/reservations/simulation/test_withdrawn_documents.py::test_withdrawal_supersedes_no_document_of_another_sender_and_direction`, an expected failure
