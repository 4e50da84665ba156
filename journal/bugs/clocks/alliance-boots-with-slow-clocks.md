# Regions that boot with slow clocks confirm each other

Superseded by [further sources of time](../../time-sources.md).

Case `alliance_power_loss_cancels_finished_shift`, found on real processes by an independent tester (a model). A shift became `cancelled` 76 s after its window. Release 0.3.0 has it too.

- **Cause.** Machines without a hardware clock boot at their last saved time, so after a common power loss most regions show the same wrong time.
- **No fix exists if every machine has rebooted.** The nodes read the same values as after a short power loss with right clocks, after which promise O6 has them resume.
- **Fix if a machine has not rebooted.** Members report their [saved time](isolated-region-adopts-slow-clocks.md) in votes and acknowledgements. If all of a region's saved times are over 30 s ahead of its wall clocks, it shows the earliest as an [objection](objection-confirms-fast-clock.md), and no longer steps on wall clocks alone. An earlier saved time is ignored, because an unreported pause causes that too. The same rule keeps a running region from stepping back to regions that boot with slow clocks.
- **Cost.** An alliance that was ahead as a whole, and restarts with corrected clocks, reads `unknown` until `confirm-time` in half of its regions.
- **Limit.** A majority of regions that hears no objection, as when it starts first, still confirms itself. Its inputs are those of a short power loss with the other regions down.
- **Tests.** `tests/reservations/simulation/test_wrong_clocks.py::test_one_machine_without_a_reboot_objects_to_slow_clocks` and the three after it. `tests/reservations/simulation/test_open_clock_bugs.py::test_alliance_that_boots_with_slow_clocks_does_not_cancel_a_finished_shift` is an expected failure.
