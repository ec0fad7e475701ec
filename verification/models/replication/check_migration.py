#!/usr/bin/env python3
"""Checks rule 13 (migrated writes) exhaustively for one document at two sites, with rules 1-5 and 7.

Either site may copy the source's writes in any order, and repeat them. Clients write with arbitrary clock readings, and
the purge of another key may raise one site's purge floor. An override copies the source's present write just above that
floor. Each mutant takes one shortcut, and must violate a promise.

Usage: check_migration.py [scenario | mutant ...]
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from check_model import NO_VERSION, Version, require, run_checks, set_vector_entry

CLOCK_READINGS = (1, 5)
OTHER_KEY_TIMESTAMP = 3


class Write(NamedTuple):
    kind: str  # put | delete | purge
    version: Version
    source_timestamp: int = 0  # Of a migrated write.


SOURCE_WRITES = (("put", 2), ("delete", 3), ("put", 4))

# An override is sent only while the first source write is the present one, so the next ones follow every purge.
LATER_SOURCE_WRITES = (("put", 20), ("delete", 21))
LATE_ARRIVAL_TIME = 25


class Site(NamedTuple):
    current: Write | None = None
    vector: tuple[int, int] = (0, 0)
    purge_floor: int = 0
    locked: bool = False
    queue: tuple[Write, ...] = ()
    backlog: tuple[Write, ...] = ()
    # The remaining fields are what clients have observed.
    highest_version: Version = NO_VERSION
    writes: frozenset[Write] = frozenset()
    verdicts: frozenset[Version] = frozenset()
    copied_timestamp: int = 0  # The newest source write that was answered with a success.


class Budget(NamedTuple):
    copies: int = 0
    writes: int = 0
    locks: int = 0
    purges: int = 0
    other_purges: int = 0
    overrides: int = 0
    later_copies: int = 0


def get_version(site: Site) -> Version:
    return site.current.version if site.current else NO_VERSION


def store_write(site: Site, write: Write) -> Site:
    require(write.version > site.highest_version, "version never decreases")
    return site._replace(
        current=write, vector=set_vector_entry(site.vector, write.version), highest_version=write.version
    )


def stream_write(site: Site, write: Write) -> Site:
    return site._replace(backlog=(*site.backlog, write), writes=site.writes | {write})


def write_locally(site: Site, site_id: int, kind: str, reading: int, source_timestamp: int = 0) -> Site:
    floor = site.current.version[0] if site.current else site.purge_floor
    write = Write(kind, (max(reading, floor + 1), site_id), source_timestamp)
    return stream_write(store_write(site, write), write)


def remove_tombstone(site: Site) -> Site:
    return site._replace(current=None, vector=(0, 0), purge_floor=max(site.purge_floor, get_version(site)[0]))


class Model:
    def __init__(self, mutant: str) -> None:
        self.mutant = mutant

    def copy_write(self, site: Site, write: Write) -> Site:
        timestamp, site_id = write.version
        answered = site._replace(copied_timestamp=max(site.copied_timestamp, timestamp))
        if site.current is None and timestamp <= site.purge_floor and self.mutant != "no-purge-floor":
            # The site cannot tell whether it has purged a newer delete, so it answers with an error.
            return answered if self.mutant == "skip-below-floor" else site
        is_newer = write.version > get_version(site) if self.mutant == "tie-break" else timestamp > get_version(site)[0]
        if not is_newer:
            return stream_write(answered, write) if self.mutant == "stream-older-write" else answered
        require(timestamp > site.highest_version[0], "a copy replaces only older timestamps")
        if self.mutant == "new-timestamp":
            write = write._replace(version=(max(CLOCK_READINGS) + timestamp, site_id))
        if write.kind == "delete" and site.current is None and self.mutant == "skip-delete-of-absent-key":
            return answered
        stored = store_write(answered, write)
        if self.mutant == "no-vector-entry":
            stored = stored._replace(vector=site.vector)
        return stream_write(stored, write)

    def override_purges(self, site: Site, write: Write) -> Site:
        timestamp, site_id = write.version
        if site.current is not None or timestamp > site.purge_floor:
            return self.copy_write(site, write)
        if self.mutant == "override-keeps-timestamp":
            return stream_write(store_write(site, write), write)
        if self.mutant == "override-follows-rule-1":
            return write_locally(site, site_id, write.kind, LATE_ARRIVAL_TIME, timestamp)
        return self.copy_write(site, Write(write.kind, (site.purge_floor + 1, site_id), site.purge_floor + 1))

    def resolve_write(self, site: Site, site_id: int, write: Write) -> Site:
        timestamp, origin = write.version
        if write.kind == "purge":
            if get_version(site) == write.version:
                return remove_tombstone(site)
            return site._replace(vector=set_vector_entry(site.vector, (0, 1 - site_id)))
        if timestamp <= site.vector[origin]:
            return site
        if site.current is None and timestamp <= site.purge_floor and self.mutant == "purge-floor-at-target":
            return site
        site = site._replace(verdicts=site.verdicts | {write.version})
        if write.version > get_version(site):
            return store_write(site, write)
        return site._replace(vector=set_vector_entry(site.vector, write.version))

    def list_optional_steps(self, site: Site, site_id: int, budget: Budget) -> Iterator[tuple[Site, Budget]]:
        is_blocked = site.locked or bool(site.queue)
        for kind, timestamp in SOURCE_WRITES if budget.copies else ():
            write = Write(kind, (timestamp, site_id), timestamp)
            outcome = site._replace(queue=(*site.queue, write)) if is_blocked else self.copy_write(site, write)
            yield outcome, budget._replace(copies=budget.copies - 1)
        if budget.overrides and not is_blocked:
            kind, timestamp = SOURCE_WRITES[0]
            outcome = self.override_purges(site, Write(kind, (timestamp, site_id), timestamp))
            yield outcome, budget._replace(overrides=budget.overrides - 1)
        for kind, timestamp in LATER_SOURCE_WRITES if budget.later_copies and not is_blocked else ():
            outcome = self.copy_write(site, Write(kind, (timestamp, site_id), timestamp))
            yield outcome, budget._replace(later_copies=budget.later_copies - 1, overrides=0)
        for kind in ("put", "delete") if budget.writes and (site.locked or not is_blocked) else ():
            for reading in CLOCK_READINGS:  # With a lock, this is the holder's write.
                outcome = write_locally(site._replace(locked=False), site_id, kind, reading)
                yield outcome, budget._replace(writes=budget.writes - 1)
        if budget.other_purges:
            outcome = site._replace(purge_floor=max(site.purge_floor, OTHER_KEY_TIMESTAMP))
            yield outcome, budget._replace(other_purges=budget.other_purges - 1)
        if is_blocked or site.current is None:
            return
        if budget.locks and site.current.kind == "put":
            yield site._replace(locked=True), budget._replace(locks=budget.locks - 1)
        if budget.purges and site.current.kind == "delete" and site.current.version[1] != site_id:
            outcome = remove_tombstone(site)._replace(backlog=(*site.backlog, Write("purge", site.current.version)))
            yield outcome, budget._replace(purges=budget.purges - 1)

    def list_inevitable_steps(self, site: Site, site_id: int, peer: Site) -> Iterator[tuple[Site, Site]]:
        if site.locked:
            yield site._replace(locked=False), peer
        elif site.queue:
            head, rest = site.queue[0], site._replace(queue=site.queue[1:])
            if not head.source_timestamp or head.version[1] != site_id:
                yield self.resolve_write(rest, site_id, head), peer
            elif self.mutant == "queued-copy-follows-rule-1":
                yield write_locally(rest, site_id, head.kind, head.version[0], head.version[0]), peer
            else:
                yield self.copy_write(rest, head), peer
        if peer.backlog:
            head, sender = peer.backlog[0], peer._replace(backlog=peer.backlog[1:])
            if site.locked or site.queue:
                yield site._replace(queue=(*site.queue, head)), sender
            else:
                yield self.resolve_write(site, site_id, head), sender

    @staticmethod
    def check_quiescent(sites: tuple[Site, Site]) -> None:
        first, second = sites
        require((first.current, first.vector) == (second.current, second.vector), "sites converge")
        for site, peer in (sites, sites[::-1]):
            require({write.version for write in site.writes} <= peer.verdicts, "each write has a verdict")
            require(site.copied_timestamp <= site.highest_version[0], "no copy is silently dropped")
        newest = max(
            first.writes | second.writes,
            key=lambda write: (write.source_timestamp or write.version[0], write.version),
            default=None,
        )
        is_purged = first.current is None and (newest is None or newest.kind == "delete")
        require(is_purged or first.current == newest, "the newest write wins")

    def explore(self, budget: Budget) -> int:
        start = ((Site(), Site()), budget)
        visited, pending = {start}, [start]
        while pending:
            sites, remaining = pending.pop()
            successors, is_quiescent = set(), True
            for site_id in (0, 1):
                site, peer = sites[site_id], sites[1 - site_id]
                steps = [(pair, remaining) for pair in self.list_inevitable_steps(site, site_id, peer)]
                is_quiescent = is_quiescent and not steps
                steps += [
                    ((outcome, peer), rest) for outcome, rest in self.list_optional_steps(site, site_id, remaining)
                ]
                successors |= {(pair if site_id == 0 else (pair[1], pair[0]), rest) for pair, rest in steps}
            if is_quiescent:
                self.check_quiescent(sites)
            pending.extend(successors - visited)
            visited |= successors
        return len(visited)


SCENARIOS = {
    "purge": Budget(copies=3, writes=1, purges=2, other_purges=1),
    "locks": Budget(copies=2, writes=2, locks=1, purges=1),
    "override": Budget(overrides=2, later_copies=1, writes=1, purges=1, other_purges=1),
}
MUTANTS = {
    "new-timestamp": "purge",
    "tie-break": "purge",
    "stream-older-write": "purge",
    "no-vector-entry": "purge",
    "skip-delete-of-absent-key": "purge",
    "no-purge-floor": "purge",
    "skip-below-floor": "purge",
    "purge-floor-at-target": "purge",
    "queued-copy-follows-rule-1": "locks",
    "override-keeps-timestamp": "override",
    "override-follows-rule-1": "override",
}

if __name__ == "__main__":
    sys.exit(run_checks(SCENARIOS, MUTANTS, lambda mutant, budget: Model(mutant).explore(budget)))
