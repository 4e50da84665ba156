"""An exhaustive model of a participant that applies a shift's ending without reading its row.

Usage: python experiments/blind_endings/model.py

One shift of 1 kW, its source, and one participant that owns a line. For each rule, it prints the
shortest run that breaks each invariant. journal/blind-endings.md has the results.
"""

from collections import deque
from typing import NamedTuple

# In order, each rule writes blindly in fewer cases, or keeps more, than the one before.
RULES = ("always", "first_ending", "confirmed", "not_open", "merged_on_read", "never")
MAX_RECOVERY_COUNT = 2


class Row(NamedTuple):
    status: str = "none"
    is_curtailing: bool = False
    # Whether the row has the participant's own timestamp of the acceptance.
    has_timestamp: bool = False


class World(NamedTuple):
    source: str = "new"
    # Whether the participant has voted yes since the streams last restarted.
    is_confirmed: bool = False
    to_participant: tuple = ()
    to_source: tuple = ()
    row: Row = Row()
    reserved_kw: int = 0
    curtailing_kw: int = 0
    has_published_acceptance: bool = False
    recovery_count: int = 0


def measure_row(row):
    is_holding = row.status in ("held", "accepted")
    return int(is_holding), int(is_holding and row.is_curtailing)


def write_row(world, assumed_row, row):
    """Change the ledger by the difference of the two rows."""
    (old_kw, old_curtailing_kw), (new_kw, new_curtailing_kw) = map(measure_row, (assumed_row, row))
    return world._replace(
        row=row,
        reserved_kw=world.reserved_kw + new_kw - old_kw,
        curtailing_kw=world.curtailing_kw + new_curtailing_kw - old_curtailing_kw,
        has_published_acceptance=world.has_published_acceptance or row.has_timestamp,
    )


def send_release(world, is_first):
    message = ("release", is_first, world.is_confirmed and world.source == "accepted")
    return world._replace(source="ended", to_participant=(*world.to_participant, message))


def apply_release(world, rule, is_first, is_confirmed):
    rank = RULES.index(rule)
    is_open = world.row.is_curtailing or world.row.status == "held"
    conditions = (True, is_first, is_confirmed, not is_open, True, False)
    assumed_row = world.row
    if all(conditions[: rank + 1]):
        has_timestamp = rule == "merged_on_read" and world.row.has_timestamp
        assumed_row = Row("accepted", has_timestamp=has_timestamp)
    return write_row(world, assumed_row, Row("ended", has_timestamp=assumed_row.has_timestamp))


def list_participant_steps(world, rule):
    row = world.row
    if row.status == "accepted" and not row.is_curtailing:
        curtailing = write_row(world, row, row._replace(is_curtailing=True))
        yield "curtail", curtailing._replace(to_source=(*world.to_source, "revoke"))
    if not world.to_participant:
        return
    (kind, *arguments), world = (
        world.to_participant[0],
        world._replace(to_participant=world.to_participant[1:]),
    )
    accepted = write_row(world, row, row._replace(status="accepted", has_timestamp=True))
    if kind == "prepare":
        held = write_row(world, row, Row("held"))
        yield "vote yes", held._replace(to_source=(*world.to_source, "yes"))
        yield "vote no", world._replace(to_source=(*world.to_source, "no"))
    elif kind == "release":
        yield "apply release", apply_release(world, rule, *arguments)
    elif kind == "restore" and row.status == "none":
        yield "book restore", accepted
        yield "decline restore", world._replace(to_source=(*world.to_source, "revoke"))
    else:
        yield f"apply {kind}", accepted if row.status == "held" else world


def list_source_steps(world):
    if world.source == "new":
        yield "request", world._replace(source="pending", to_participant=(("prepare",),))
    if world.source in ("pending", "accepted"):
        yield "cancel", send_release(world, is_first=True)
    if world.to_source:
        reply, world = world.to_source[0], world._replace(to_source=world.to_source[1:])
        if reply == "yes" and world.source == "pending":
            messages = (*world.to_participant, ("commit",))
            world = world._replace(source="accepted", is_confirmed=True, to_participant=messages)
        elif reply == "no" and world.source == "pending":
            world = world._replace(source="refused")
        elif reply == "revoke" and world.source == "accepted":
            world = send_release(world, is_first=True)
        yield f"receive {reply}", world


def list_recoveries(world):
    """A recovery drops the messages in flight, and the source resends its record."""
    if world.recovery_count == MAX_RECOVERY_COUNT or world.source not in ("accepted", "ended"):
        return
    world = world._replace(
        to_participant=(), to_source=(), is_confirmed=False, recovery_count=world.recovery_count + 1
    )
    if world.source == "accepted":
        world = world._replace(to_participant=(("restore",),))
    else:
        world = send_release(world, is_first=False)
    yield "recover source", world
    empty = world._replace(row=Row(), reserved_kw=0, curtailing_kw=0)
    yield "recover participant", empty._replace(has_published_acceptance=False)


def list_violations(world):
    reserved_kw, curtailing_kw = measure_row(world.row)
    if world.reserved_kw != reserved_kw:
        yield "the reserved power differs from a recount"
    if world.curtailing_kw != curtailing_kw:
        yield "the curtailed power differs from a recount"
    if world.has_published_acceptance and not world.row.has_timestamp:
        yield "the feed has lost an acceptance"


def check_rule(rule):
    """Return the number of states, and the shortest run for each violation."""
    runs, queue, violations = {World(): ()}, deque([World()]), {}
    while queue:
        world = queue.popleft()
        for violation in list_violations(world):
            violations.setdefault(violation, runs[world])
        steps = (list_participant_steps(world, rule), list_source_steps(world))
        for name, successor in (*steps[0], *steps[1], *list_recoveries(world)):
            if successor not in runs:
                runs[successor] = (*runs[world], name)
                queue.append(successor)
    return len(runs), violations


if __name__ == "__main__":
    for rule in RULES:
        state_count, violations = check_rule(rule)
        print(f"{rule}: {state_count} states")
        for violation, run in violations.items():
            print(f"  {violation}: {', '.join(run)}")
