# A rollback beside a lost region overloaded a line

Case `rollback_beside_loss_overloads_line`, found by an independent tester (a model).

- **How it showed.** North lost its disks, and central started from older copies. A running shift of 300 MW between them vanished, the line reopened, and accepted 300 MW more on 400.
- **Cause.** Only north could have shown that central was rolled back. Its empty successor confirmed central's log, and took central's report for complete.
- **Fix.** A region in its cold start neither resends to a recovered peer nor counts its confirmation. Its status, and `cerise region recover`, ask for `cerise node resume` if the disks are current,
  and for a recovery if they are not. The two rebuilds then overlap, so the lines await their owners. It needs no new cluster version.
- **Not built.** Marking central's report as incomplete protects only north's lines. Treating every such restart as an overlap needs no command, but after a mere power loss it would revoke
  the acceptances that only north's sites know, and close all lines of both regions.
- **Cost.** One command in each region that restarts as a whole while another is being recovered. A restart during a region's own rebuild needs none.
- **The original case** never gives that command, so it now waits until its timeout. With `region recover central`, which the first recovery's output names, the second shift is refused with `line_unconfirmed`.
  Without the rollback, and with `node resume`, the first shift stays accepted and the second is refused with `capacity`.
- **Test.** `roll_back_beside_loss` and `restart_beside_loss` in `tests/reservations/simulation/region_loss/scripts.py`, and the random scenario beside them.
