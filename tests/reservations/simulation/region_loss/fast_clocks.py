"""The region-loss scenario with sites whose clocks are ahead."""

from tests.reservations.simulation.region_loss import scenario

_CLOCK_LEADS_MS = 0, 0, 90, 300, 2000, 30_000, 59_000


class FastClockScenario(scenario.RegionLossScenario):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self._create_shift = self.sites.create_shift
        self.sites.create_shift = self._create_future_shift

    def _create_future_shift(self, *arguments, **options):
        shift = self._create_shift(*arguments, **options)
        lead_ms = self.generator.choice(_CLOCK_LEADS_MS)
        shift.request["id_high"] += lead_ms << 16
        self.counts["future_ids"] += lead_ms > 0
        return shift


def run_random_scenario(seed):
    return scenario.run_random_scenario(seed, scenario_type=FastClockScenario)
