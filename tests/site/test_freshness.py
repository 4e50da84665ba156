"""The freshness rules in simulated time, under random faults."""

import random
from dataclasses import dataclass, field

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.errors import UnavailableError
from cerise.learning.forecast import Policy
from cerise.rounds.distribution.protocol import Announcement
from cerise.rounds.schedule import RoundSchedule
from cerise.rounds.signing import Roster, Signed, Signer, VerificationError
from cerise.site.clock import Clocks
from cerise.site.freshness import Challenge, FreshnessGuard, Model, Selection

SCHEDULE = RoundSchedule(0, 300)
SIGNERS = [Signer("alliance", index, Ed25519PrivateKey.generate()) for index in range(2)]
ROSTER = Roster("alliance", {i: s.private_key.public_key() for i, s in enumerate(SIGNERS)}, (0, 1))


@dataclass
class Machine:
    """A site's machine. `true_seconds` is also its operator's clock."""

    true_seconds: float = 100 * 300.0
    wall_error_seconds: float = 0.0
    guard: FreshnessGuard = field(init=False)

    def __post_init__(self) -> None:
        self.restart(None)

    @property
    def true_round(self) -> int:
        return SCHEDULE.get_round_number(self.true_seconds)

    def restart(self, stored_version: int | None) -> None:
        boot_seconds = self.true_seconds
        clocks = Clocks(
            lambda: self.true_seconds + self.wall_error_seconds,
            lambda: self.true_seconds - boot_seconds,
        )
        self.guard = FreshnessGuard(SCHEDULE, 0, clocks)
        if stored_version is not None:
            self.guard.install_model(Model(stored_version, Policy()))

    def sign_response(
        self, challenge: Challenge, latest: int | None, signer: int = 0, error_seconds: float = 0
    ) -> Signed:
        seconds = self.true_seconds + error_seconds
        announcement = Announcement(
            nonce=challenge.nonce,
            request_time_ms=int(1000 * seconds) + 1,
            held_ms=0,
            current_round=SCHEDULE.get_round_number(seconds),
            latest_version=latest,
            manifest_revision=1,
        )
        return SIGNERS[signer].sign_statement(announcement)

    def confirm(
        self, latest: int | None, delay_seconds: float = 0, error_seconds: float = 0
    ) -> None:
        challenge = self.guard.create_challenge()
        response = self.sign_response(challenge, latest, error_seconds=error_seconds)
        self.true_seconds += delay_seconds
        self.guard.accept_announcement(challenge, response, ROSTER)

    def read_log_time(self, error_seconds: float = 0) -> None:
        clock = self.guard.clock
        boot_seconds = clock.clocks.get_boot_seconds()
        clock.record_reading("region", self.true_seconds + error_seconds - boot_seconds)

    def receive_model(self, version: int) -> None:
        self.confirm(version)
        self.guard.install_model(Model(version, Policy()))

    def select_version(self) -> int | str | None:
        selection = self.guard.select_model()
        return selection.model.version if selection.model else selection.fallback_reason


@pytest.mark.parametrize("wall_error_seconds", [0, -86_400])
def test_cut_off_site_falls_back_when_the_fourth_round_begins(wall_error_seconds: int) -> None:
    machine = Machine(wall_error_seconds=wall_error_seconds)
    machine.receive_model(100)
    machine.true_seconds = 104 * 300 - 0.01
    assert machine.select_version() == 100
    machine.true_seconds = 104 * 300
    assert machine.select_version() == "stale"


def test_stale_model_stays_stale_when_both_clocks_are_set_back() -> None:
    machine = Machine()
    machine.receive_model(100)
    machine.true_seconds += 4 * 300
    machine.wall_error_seconds = -1200
    machine.confirm(100, error_seconds=-1200)
    assert machine.select_version() == "stale"


def test_clock_that_was_far_ahead_costs_two_models() -> None:
    machine = Machine()
    machine.receive_model(100)
    machine.wall_error_seconds = 1e9
    results = [machine.select_version()]
    machine.wall_error_seconds = 0
    for version in (101, 102):
        results.append(machine.select_version())
        machine.true_seconds += 300
        machine.receive_model(version)
    assert [*results, machine.select_version()] == ["stale", "stale", "stale", 102]


def test_stored_model_needs_confirmation_and_must_be_the_latest() -> None:
    machine = Machine()
    machine.restart(99)
    machine.confirm(None)
    assert machine.select_version() == "unconfirmed"
    machine.confirm(99)
    assert machine.select_version() == 99
    machine.restart(98)
    machine.confirm(99)
    assert machine.select_version() == "no_model"


@pytest.mark.parametrize(
    ("wall_error_seconds", "log_read"), [(0, None), (-600, "before"), (-600, "after")]
)
def test_operator_whose_clock_stays_behind_confirms_no_lower_version(
    wall_error_seconds, log_read
) -> None:
    machine = Machine(wall_error_seconds=wall_error_seconds)
    machine.receive_model(99)
    machine.restart(98)
    if log_read == "before":
        machine.read_log_time()
    machine.confirm(98, error_seconds=-600)
    if log_read == "after":
        machine.read_log_time()
    assert machine.select_version() == "unconfirmed"
    machine.confirm(100, error_seconds=-600)
    machine.guard.install_model(Model(100, Policy()))
    assert machine.select_version() == 100


def test_site_that_starts_with_a_fast_clock_is_confirmed_after_its_correction() -> None:
    machine = Machine(wall_error_seconds=86_400)
    machine.confirm(99)
    machine.wall_error_seconds = 0
    machine.receive_model(99)
    assert machine.select_version() == 99


@pytest.mark.parametrize("source", ["wall", "operator", "region"])
def test_fresh_model_is_used_after_a_clock_correction(source) -> None:
    machine = Machine()
    machine.read_log_time()
    machine.receive_model(99)
    machine.wall_error_seconds = 7200 * (source == "wall")
    machine.confirm(99, error_seconds=7200 * (source == "operator"))
    machine.read_log_time(7200 * (source == "region"))
    assert machine.select_version() == "stale"

    machine.wall_error_seconds = 0
    machine.read_log_time()
    machine.receive_model(100)

    assert machine.select_version() == 100


def test_stale_model_stays_stale_when_all_three_clocks_are_set_back() -> None:
    machine = Machine()
    machine.receive_model(100)
    machine.true_seconds += 4 * 300
    machine.confirm(100)
    machine.wall_error_seconds = -1200
    machine.confirm(100, error_seconds=-1200)
    machine.read_log_time(-1200)
    assert machine.select_version() == "stale"


def test_model_of_a_future_round_is_neither_downloaded_nor_used() -> None:
    machine = Machine()
    machine.confirm(100)
    machine.guard.check_version(101)
    with pytest.raises(VerificationError, match="version 102 is ahead of the current round, 100"):
        machine.guard.check_version(102)

    machine.restart(388)
    machine.confirm(100)

    assert machine.guard.select_model() == Selection(100, None, "no_model")


@pytest.mark.parametrize("has_log_time", [False, True])
def test_delayed_model_is_stale_after_the_operators_clock_is_set_back(has_log_time) -> None:
    machine = Machine(true_seconds=124 * 300, wall_error_seconds=-7200)
    machine.confirm(99)
    if has_log_time:
        machine.read_log_time()
    machine.confirm(100, error_seconds=-7200)
    machine.guard.install_model(Model(100, Policy()))
    assert machine.select_version() == "stale"


def test_replayed_foreign_or_slow_announcement_confirms_nothing() -> None:
    machine = Machine()
    recorded = machine.sign_response(machine.guard.create_challenge(), 100)
    machine.restart(100)
    challenge = machine.guard.create_challenge()
    foreign = machine.sign_response(challenge, 100, signer=1)
    for response in (recorded, foreign, Signed(0, foreign.payload, foreign.signature)):
        with pytest.raises(VerificationError):
            machine.guard.accept_announcement(challenge, response, ROSTER)
    with pytest.raises(UnavailableError, match="in transit"):
        machine.confirm(100, delay_seconds=76)
    assert machine.select_version() == "unconfirmed"


@pytest.mark.parametrize("seed", range(30))
def test_random_faults_never_lower_the_version_or_revive_a_stale_model(seed: int) -> None:
    generator, machine = random.Random(seed), Machine()
    published, disk_versions = [100], [None]
    highest_used = used_count = 0
    for _ in range(400):
        machine.true_seconds += generator.expovariate(1 / 40)
        match generator.choices(range(6), (8, 12, 12, 2, 2, 1))[0]:
            case 0:
                published.append(machine.true_round)
            case 1:
                machine.confirm(published[-1], delay_seconds=generator.uniform(0, 70))
            case 2:
                version = generator.choice([published[-1], generator.choice(published)])
                if machine.guard.is_version_newer(version):
                    machine.guard.install_model(Model(version, Policy()))
                    disk_versions.append(version)
                else:
                    with pytest.raises(VerificationError):
                        machine.guard.install_model(Model(version, Policy()))
            case 3:
                machine.restart(generator.choice(disk_versions[-3:]))
            case 4:
                machine.wall_error_seconds = -generator.uniform(0, 5000)
            case 5:
                machine.true_seconds += generator.uniform(0, 1500)
        if isinstance(version := machine.select_version(), int):
            assert version >= highest_used
            assert machine.true_round - version <= 3
            highest_used, used_count = version, used_count + 1
    assert used_count > 100
