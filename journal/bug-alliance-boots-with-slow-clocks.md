# Regions that boot with slow clocks confirm each other (open)

Case `alliance_power_loss_cancels_finished_shift`, found on real processes by an independent tester (a model). A shift became `cancelled` 76 s after its window. Release 0.3.0 has it too.

- **Cause.** Machines without a hardware clock boot at their last saved time, so after a common power loss most regions show the same wrong time.
- **No fix exists if every machine has rebooted.** The nodes read the same values as after a short power loss with right clocks, after which promise O6 has them resume.
- **Not attempted.** A machine that has not rebooted could object by its saved clock offset. It must not object after its own unreported pause.
- **Test.** `tests/reservations/simulation/test_open_clock_bugs.py::test_alliance_that_boots_with_slow_clocks_does_not_cancel_a_finished_shift`, an expected failure.
