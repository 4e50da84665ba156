"""The gateway's copy of the revocations, and its paced delivery."""

import random
import tracemalloc

import numpy as np
import pytest

from cerise.errors import UnavailableError
from cerise.gateway.http.revocations import read_revocations
from cerise.gateway.revocations import RevocationRegistry, Subscription
from cerise.protocol.codes import Flag
from cerise.protocol.records import RESPONSE_DTYPE
from tests.support.known_bugs import KnownBugError, check_required_behavior


def create_records(ids, site_key=1, flags=Flag.UNACKNOWLEDGED):
    records = np.zeros(len(ids), RESPONSE_DTYPE)
    records["id_low"], records["site_key"], records["flags"] = ids, site_key, flags
    return records.tobytes()


class Subscriber:
    def __init__(self, registry, site_key=1):
        self.frames, self.is_reading = [], True
        self.subscription = Subscription(site_key, self._take_records)
        registry.add_subscription(self.subscription)

    def list_ids(self):
        return np.frombuffer(b"".join(self.frames), RESPONSE_DTYPE)["id_low"].tolist()

    def _take_records(self, records):
        assert len(records) <= 16_384
        if self.is_reading:
            self.frames.append(records)
        return self.is_reading


def finish_delivery(registry):
    while registry.is_busy:
        registry.handle_tick()


@pytest.mark.parametrize("seed", range(4))
def test_every_open_revocation_reaches_a_slow_reader_and_a_new_connection(seed):
    generator, registry, expected_ids = random.Random(seed), RevocationRegistry(lambda: None), set()
    early = Subscriber(registry)

    for _ in range(100):
        # Small IDs also occur at unaligned offsets of a page.
        ids = generator.sample(range(3000), generator.choice([1, 10, 500, 2990]))
        is_revoked = generator.random() < 0.6
        registry.apply_revocations(create_records(ids, flags=Flag.UNACKNOWLEDGED * is_revoked))
        (expected_ids.update if is_revoked else expected_ids.difference_update)(ids)
        early.is_reading = generator.random() < 0.7
        registry.handle_tick()
        assert registry.revocation_count == len(expected_ids)
    early.is_reading, late = True, Subscriber(registry)
    finish_delivery(registry)

    assert set(early.list_ids()) >= expected_ids
    assert sorted(late.list_ids()) == sorted(expected_ids)


@pytest.mark.parametrize("seed", range(4))
def test_new_set_replaces_the_old_one_and_only_its_additions_are_sent(seed):
    generator, registry, old_ids = random.Random(seed), RevocationRegistry(lambda: None), set()
    subscriber = Subscriber(registry)

    for _ in range(20):
        ids = generator.sample(range(6000), generator.choice([0, 10, 500, 5990]))
        registry.start_generation()
        # An interrupted set, and acknowledgements that arrive meanwhile.
        registry.apply_revocations(create_records([*ids[:50], 6000]))
        registry.start_generation()
        registry.apply_revocations(create_records([6000, *sorted(old_ids)[:9]], flags=0))
        for start in range(0, len(ids), 100):
            registry.apply_revocations(create_records(ids[start : start + 100]))
        registry.apply_revocations(b"")
        finish_delivery(registry)

        assert (registry.is_complete, registry.revocation_count) == (True, len(ids))
        assert set(subscriber.list_ids()) >= set(ids) - old_ids
        late = Subscriber(registry)
        finish_delivery(registry)
        assert sorted(late.list_ids()) == sorted(ids)
        old_ids = set(ids)
        subscriber.frames.clear()

    registry.start_generation()
    registry.apply_revocations(create_records([*old_ids, 7000]))
    finish_delivery(registry)
    assert subscriber.list_ids() == [7000]


def test_tick_deletes_few_outdated_records_and_a_new_leader_stops_that():
    registry = RevocationRegistry(lambda: None)
    registry.apply_revocations(create_records(range(20_000)))
    registry.start_generation()

    registry.apply_revocations(b"")
    registry.handle_tick()
    assert 17_000 < registry.revocation_count < 20_000
    registry.start_generation()
    finish_delivery(registry)

    assert registry.revocation_count > 17_000 and not registry.is_complete


def test_tick_serves_few_connections_and_a_backlog_delays_no_other_site():
    registry = RevocationRegistry(lambda: None)
    subscribers = [Subscriber(registry, site_key) for site_key in range(100)]
    registry.apply_revocations(create_records(range(20_000), site_key=0))
    registry.apply_revocations(create_records(range(1, 100), site_key=range(1, 100)))

    registry.handle_tick()
    assert sum(len(each.frames) for each in subscribers) == 32
    for _ in range(3):
        registry.handle_tick()

    assert [each.list_ids() for each in subscribers[1:]] == [[index] for index in range(1, 100)]
    registry.clear_revocations()
    finish_delivery(registry)
    assert len(subscribers[0].list_ids()) < 1000
    assert (registry.revocation_count, registry.is_complete) == (0, False)


def test_sites_many_connections_delay_no_other_site():
    registry = RevocationRegistry(lambda: None)
    for _ in range(1000):
        Subscriber(registry, site_key=1).is_reading = False
    other = Subscriber(registry, site_key=2)
    registry.apply_revocations(create_records([1, 2], site_key=[1, 2]))

    registry.handle_tick()

    assert other.list_ids() == [2]


@pytest.mark.parametrize("count", [1, 5000])
def test_scan_of_a_rebuilding_region_ends_only_with_the_complete_set(count):
    registry, ids, cursor = RevocationRegistry(lambda: None), set(), b""

    def read_next_page():
        records, next_cursor = read_revocations(registry, 1, cursor)
        ids.update(np.frombuffer(records, RESPONSE_DTYPE)["id_low"].tolist())
        return next_cursor

    registry.apply_revocations(create_records([1]))
    with pytest.raises(UnavailableError, match="being loaded"):
        read_next_page()
    registry.clear_revocations(is_rebuilding=True)
    with pytest.raises(UnavailableError, match="rebuilding"):
        read_next_page()
    registry.apply_revocations(create_records(range(1, count + 1)))
    while len(ids) < count:
        cursor = read_next_page()
        assert cursor
    with pytest.raises(UnavailableError, match="rebuilding"):
        read_next_page()

    registry.clear_revocations()
    registry.apply_revocations(create_records(range(count + 1)))
    registry.apply_revocations(b"")
    while cursor:
        cursor = read_next_page()
    assert ids == set(range(count + 1))


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a gateway keeps every revocation")
def test_memory_does_not_grow_with_the_revocations_of_a_site_that_is_not_connected():
    def measure_bytes(count):
        registry, records = RevocationRegistry(lambda: None), create_records(range(count))
        tracemalloc.start()
        try:
            registry.apply_revocations(records)
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()

    small_size, large_size = measure_bytes(2000), measure_bytes(20_000)

    with check_required_behavior():
        assert large_size <= 1.5 * small_size
