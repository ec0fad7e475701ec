"""Checks rule 10's merge exhaustively for one document and one restore.

Site 0 is restored from a backup, and site 1 stays intact. Time rises with each write. The model has no locks, clock
skew or Raft, and the exchange of documents is one step. Each variant omits one mechanism, and must fail.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

RESTORED, INTACT = 0, 1
MAX_WRITE_COUNT = 4
VARIANTS = ("no_displaced_versions", "trust_own_vector", "no_retained_timestamp", "no_arrival_table", "apply_replays")


class Write(NamedTuple):
    timestamp: int
    site: int
    is_delete: bool
    peer_entry: int  # The vector's entry for the other site.
    seen: frozenset[int]  # Ground truth: the timestamps that the writer's history held.


class Site(NamedTuple):
    current: Write | None = None
    peer_entry: int = 0
    purge_floor: int = 0
    backlog: tuple[Write, ...] = ()
    seen: frozenset[int] = frozenset()
    records: frozenset[int] = frozenset()


class State(NamedTuple):
    restored: Site = Site()
    intact: Site = Site()
    time: int = 0
    backup: Site | None = None
    retained_timestamp: int = 0
    is_restored: bool = False
    arrivals: frozenset[int] = frozenset()
    expected_records: frozenset[int] = frozenset()
    displaced: frozenset[Write] = frozenset()


class Violation(Exception):
    pass


def write_locally(site: Site, site_id: int, timestamp: int, is_delete: bool) -> Site:
    write = Write(timestamp, site_id, is_delete, site.peer_entry, site.seen)
    return site._replace(current=write, backlog=(*site.backlog, write), seen=site.seen | {timestamp})


def resolve_write(site: Site, write: Write) -> Site:
    if site.current == write:
        return site
    site = site._replace(peer_entry=max(site.peer_entry, write.timestamp), seen=site.seen | {write.timestamp})
    if site.current and site.current.timestamp > write.timestamp:
        return site._replace(records=site.records | {write.timestamp})
    return site._replace(current=write)


def deliver_to_intact_site(state: State, variant: str) -> State:
    write, target = state.restored.backlog[0], state.intact
    state = state._replace(restored=state.restored._replace(backlog=state.restored.backlog[1:]))
    if not state.is_restored:
        return state._replace(intact=resolve_write(target, write))
    state = state._replace(arrivals=state.arrivals | {write.timestamp})
    old = target.current
    if old is None and write.timestamp <= target.purge_floor and variant != "apply_replays":
        return state._replace(intact=target._replace(records=target.records | {write.timestamp}))
    state = state._replace(intact=resolve_write(target, write))
    if state.intact.current == old:
        return state
    if write.timestamp in target.seen:
        raise Violation("a replay revived a document")
    if old is None:
        return state
    if old.timestamp not in write.seen:
        state = state._replace(expected_records=state.expected_records | {old.timestamp})
    if old.site == INTACT:
        is_known = old.timestamp <= write.peer_entry
    else:
        is_known = variant == "trust_own_vector" or (variant != "no_arrival_table" and old.timestamp in state.arrivals)
    if is_known or variant == "no_displaced_versions":
        return state
    return state._replace(displaced=state.displaced | {old})


def check_merge(state: State, variant: str) -> None:
    retained_timestamp = 0 if variant == "no_retained_timestamp" else state.retained_timestamp
    added = {old.timestamp for old in state.displaced if old.site == INTACT or old.timestamp > retained_timestamp}
    if not state.expected_records <= added | state.restored.records:
        raise Violation("an unseen version was dropped without a record")
    if not added <= state.expected_records:
        raise Violation("a causal overwrite was recorded")
    if added & state.intact.records:
        raise Violation("both sites recorded one version")


def list_successors(state: State, variant: str) -> Iterator[State]:
    restored, intact, time = state.restored, state.intact, state.time + 1
    if time <= MAX_WRITE_COUNT:
        for is_delete in (False, True):
            yield state._replace(restored=write_locally(restored, RESTORED, time, is_delete), time=time)
            yield state._replace(intact=write_locally(intact, INTACT, time, is_delete), time=time)
    if restored.backlog:
        yield deliver_to_intact_site(state, variant)
    if intact.backlog:
        yield state._replace(
            restored=resolve_write(restored, intact.backlog[0]), intact=intact._replace(backlog=intact.backlog[1:])
        )
    is_drained = not restored.backlog and not intact.backlog
    if state.is_restored:
        if is_drained:
            check_merge(state, variant)
        return
    if is_drained and intact.current and intact.current.is_delete:
        floor = intact.current.timestamp
        yield state._replace(
            restored=restored._replace(current=None, peer_entry=0, purge_floor=floor),
            intact=intact._replace(current=None, peer_entry=0, purge_floor=floor),
        )
    if state.backup is None:
        yield state._replace(backup=restored, retained_timestamp=state.time)
    else:
        yield state._replace(restored=state.backup, is_restored=True)


def count_states(variant: str) -> int:
    visited, pending = {State()}, [State()]
    while pending:
        successors = set(list_successors(pending.pop(), variant)) - visited
        visited |= successors
        pending.extend(successors)
    return len(visited)


def main() -> None:
    print(f"rule 10: {count_states('')} states, no violation")
    for variant in VARIANTS:
        try:
            count_states(variant)
        except Violation as violation:
            print(f"{variant}: {violation}")
        else:
            sys.exit(f"expected a violation: variant={variant}")


if __name__ == "__main__":
    main()
