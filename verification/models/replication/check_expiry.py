#!/usr/bin/env python3
"""Checks rule 11 (expiry) exhaustively for one document at two sites, with rules 1-7 and rule 10's merge.

Each step may find an expiry time that is due either reached or not, which covers every skew between the sites and between
successive leaders. A stream entry resolves in one step, and a restore happens while both streams are idle. Each mutant
takes one shortcut, and must violate a promise.

Usage: check_expiry.py [scenario | mutant ...]
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from check_model import (
    CLOCK_READINGS,
    NO_VERSION,
    Version,
    require,
    run_checks,
    set_vector_entry,
)

# The true time reaches DUE during a run. Only a wrong clock reaches DISTANT.
NEVER, DUE, DISTANT = 0, 1, 2
STREAM_KINDS = ("write", "purge", "expiry")


class Document(NamedTuple):
    version: Version = NO_VERSION
    vector: tuple[int, int] = (0, 0)
    deleted: bool = True
    expiry: int = NEVER  # In a tombstone: the time at which the document expired.


ABSENT = Document()


class Entry(NamedTuple):
    kind: str  # write | purge | expiry in a stream or a queue; put | touch | delete | lock in a queue
    document: Document


class Site(NamedTuple):
    document: Document = ABSENT
    purge_floor: int = 0
    locked: bool = False
    queue: tuple[Entry, ...] = ()
    backlog: tuple[Entry, ...] = ()
    # The remaining fields are what clients have observed.
    writes: frozenset[Document] = frozenset()
    verdicts: frozenset[Version] = frozenset()
    absent_version: Version = NO_VERSION
    is_live_in_feed: bool = False
    early_versions: frozenset[Version] = frozenset()  # Those that expired while both sites' clocks were wrong.


class Budget(NamedTuple):
    put: int = 0
    touch: int = 0
    delete: int = 0
    lock: int = 0
    imports: int = 0
    purges: int = 0
    restores: int = 0
    wrong_clocks: int = 0


class State(NamedTuple):
    sites: tuple[Site, Site]
    budget: Budget
    backup: Site | None = None


def spend_budget(budget: Budget, field: str) -> Budget:
    return budget._replace(**{field: getattr(budget, field) - 1})


def is_blocked(site: Site) -> bool:
    return site.locked or bool(site.queue)


def is_due(site: Site) -> bool:
    return not site.document.deleted and site.document.expiry == DUE


def store_document(site: Site, document: Document) -> Site:
    require(document.deleted or document.version > site.absent_version, "an absent document stays absent")
    require(not site.locked, "a locked document does not change")
    return site._replace(document=document, is_live_in_feed=not document.deleted)


def remove_document(site: Site) -> Site:
    return site._replace(document=ABSENT, purge_floor=max(site.purge_floor, site.document.version[0]))


def write_locally(site: Site, site_id: int, reading: int, deleted: bool, expiry: int) -> Site:
    version = (max(reading, site.document.version[0] + 1, site.purge_floor + 1), site_id)
    document = Document(version, set_vector_entry(site.document.vector, version), deleted, expiry)
    return store_document(site, document)._replace(
        backlog=(*site.backlog, Entry("write", document)), writes=site.writes | {document}
    )


class Model:
    def __init__(self, mutant: str) -> None:
        self.mutant = mutant

    def expire_document(self, site: Site, site_id: int) -> Site:
        old = site.document
        site = site._replace(absent_version=old.version)
        if self.mutant == "expiry-is-a-delete":
            return write_locally(site, site_id, old.version[0], True, NEVER)._replace(writes=site.writes)
        if self.mutant == "expiry-leaves-no-tombstone":
            return remove_document(site)._replace(is_live_in_feed=False)
        tombstone = old._replace(deleted=True, expiry=NEVER if self.mutant == "tombstone-drops-expiry" else old.expiry)
        return store_document(site, tombstone)

    def resolve_entry(self, site: Site, site_id: int, entry: Entry) -> Site:
        current, incoming = site.document, entry.document
        if entry.kind == "expiry":
            is_current = current.version == incoming.version and not current.deleted
            if not is_current and not current.deleted and self.mutant == "expiry-marker-ignores-version":
                return store_document(site, current._replace(deleted=True))
            return self.expire_document(site, site_id) if is_current else site
        if entry.kind == "purge":
            if current.version != incoming.version or (not current.deleted and self.mutant == "marker-needs-tombstone"):
                return site._replace(
                    document=current._replace(vector=set_vector_entry(current.vector, (0, 1 - site_id)))
                )
            if not current.deleted and self.mutant != "marker-skips-expiry":
                site = self.expire_document(site, site_id)
            return remove_document(site)
        if incoming.version[0] <= current.vector[incoming.version[1]]:
            return site
        site = site._replace(verdicts=site.verdicts | {incoming.version})
        vector = set_vector_entry(current.vector, incoming.version)
        if incoming.version < current.version:
            return site._replace(document=current._replace(vector=vector))
        if incoming.expiry == DUE and self.mutant == "target-skips-expired-write":
            return site
        return store_document(site, incoming._replace(vector=vector))

    def apply_request(self, site: Site, site_id: int, request: Entry) -> Iterator[Site]:
        """Applies a request on arrival or at the head of the queue. Its document holds a clock reading and an expiry."""
        reading, expiry = request.document.version[0], request.document.expiry
        if request.kind in ("put", "delete"):
            yield write_locally(site, site_id, reading, request.kind == "delete", expiry)
        elif site.document.deleted:
            yield site
        elif request.kind == "lock":
            yield site._replace(locked=True)
            if is_due(site):
                yield self.expire_document(site, site_id)
        elif self.mutant == "touch-is-local":
            yield site._replace(document=site.document._replace(expiry=expiry))
        else:
            yield write_locally(site, site_id, reading, False, expiry)

    def list_requests(self, site: Site, site_id: int, budget: Budget) -> Iterator[tuple[Site, Budget]]:
        expiries = (NEVER, DISTANT if budget.wrong_clocks else DUE)
        for kind in ("put", "touch", "delete", "lock"):
            if not getattr(budget, kind) or (kind == "lock" and site.locked):
                continue
            for reading in CLOCK_READINGS[: 1 if kind == "lock" else 2]:
                for expiry in expiries if kind in ("put", "touch") else (NEVER,):
                    request = Entry(kind, Document(version=(reading, site_id), expiry=expiry))
                    outcomes = (
                        [site._replace(queue=(*site.queue, request))]
                        if is_blocked(site)
                        else list(self.apply_request(site, site_id, request))
                    )
                    if site.locked:  # The holder's write. The queued blind writes lose to it.
                        kept = tuple(entry for entry in site.queue if entry.kind in STREAM_KINDS)
                        outcomes += self.apply_request(site._replace(locked=False, queue=kept), site_id, request)
                    yield from ((outcome, spend_budget(budget, kind)) for outcome in outcomes)

    def list_optional_steps(self, site: Site, site_id: int, budget: Budget) -> Iterator[tuple[Site, Budget]]:
        yield from self.list_requests(site, site_id, budget)
        document = site.document
        if is_due(site) and self.mutant == "expiry-ignores-locks":
            yield self.expire_document(site, site_id), budget
        if is_blocked(site):
            return
        # A read that finds the time reached takes the expiry step first. Any other sees the stored document.
        if is_due(site) and self.mutant == "read-commits-nothing":
            yield site._replace(absent_version=document.version), budget
        require(document.deleted or document.version > site.absent_version, "an absent document stays absent")
        if budget.imports and not document.deleted:
            imported = document._replace(expiry=NEVER) if self.mutant == "import-clears-expiry" else document
            yield store_document(site, imported), spend_budget(budget, "imports")
        if not document.deleted and document.expiry == DISTANT:
            expired = self.expire_document(site, site_id)
            # Both sites agree on a wrong time, which may be corrected before the other site's step.
            marker = () if self.mutant == "no-expiry-marker" else (Entry("expiry", document),)
            expired = expired._replace(backlog=(*site.backlog, *marker))
            if self.mutant == "expiry-trusts-one-site":
                yield expired, budget
            early_versions = site.early_versions | {document.version}
            yield expired._replace(early_versions=early_versions), budget
        may_purge = document.version[1] != site_id or (self.mutant == "both-sites-purge" and document.expiry)
        if budget.purges and document.deleted and document.version != NO_VERSION and may_purge:
            purged = remove_document(site)._replace(backlog=(*site.backlog, Entry("purge", document)))
            yield purged, spend_budget(budget, "purges")

    def list_inevitable_steps(self, site: Site, site_id: int, peer: Site) -> Iterator[tuple[Site, Site]]:
        if site.locked:
            yield site._replace(locked=False), peer
        elif site.queue:
            head, rest = site.queue[0], site._replace(queue=site.queue[1:])
            if head.kind in STREAM_KINDS:
                yield self.resolve_entry(rest, site_id, head), peer
            else:
                yield from ((outcome, peer) for outcome in self.apply_request(rest, site_id, head))
        elif is_due(site):
            yield self.expire_document(site, site_id), peer
        if peer.backlog:
            head, sender = peer.backlog[0], peer._replace(backlog=peer.backlog[1:])
            yield site._replace(queue=(*site.queue, head)), sender
            if not is_blocked(site):
                yield self.resolve_entry(site, site_id, head), sender

    def is_same_write(self, first: Document, second: Document) -> bool:
        if self.mutant == "merge-compares-states":
            return (first.version, first.deleted) == (second.version, second.deleted)
        is_same_state = first.deleted == second.deleted or first.expiry != NEVER
        return first.version == second.version and first.expiry == second.expiry and is_same_state

    def merge_document(self, site: Site, site_id: int, incoming: Document) -> Site:
        current = site.document
        is_reissued = (
            incoming.version == current.version
            and incoming.version[1] == site_id
            and not self.is_same_write(incoming, current)
        )
        is_expired_copy = (
            incoming.deleted and self.is_same_write(incoming, current) and self.mutant != "merge-keeps-unexpired-copy"
        )
        is_stored = incoming.version > current.version or is_reissued or is_expired_copy
        return store_document(site, incoming) if is_stored else site

    def restore_site(self, backup: Site, lost: Site, intact: Site) -> tuple[Site, Site]:
        """Restores site 0, replays its backlog, and merges. Its clients may see what the backup holds."""
        for entry in backup.backlog:
            if entry.kind == "write" and entry.document.version == intact.document.version:
                require(self.is_same_write(entry.document, intact.document), "a replay creates no conflict record")
        restored = backup._replace(
            backlog=(), writes=lost.writes, verdicts=lost.verdicts, early_versions=lost.early_versions
        )
        if intact.document == ABSENT:
            return restored._replace(document=ABSENT, purge_floor=intact.purge_floor, is_live_in_feed=False), intact
        merged = self.merge_document(restored, 0, intact.document)
        merged = merged._replace(document=merged.document._replace(vector=intact.document.vector))
        return merged, self.merge_document(intact, 1, backup.document._replace(vector=intact.document.vector))

    @staticmethod
    def check_quiescent(sites: tuple[Site, Site]) -> None:
        require(sites[0].document == sites[1].document, "sites converge")
        for site, peer in (sites, sites[::-1]):
            require({write.version for write in site.writes} <= peer.verdicts, "each write has a verdict")
            require(site.is_live_in_feed != site.document.deleted, "the feed reports each expiry")
        newest = max(sites[0].writes | sites[1].writes, default=ABSENT)
        if newest.deleted or newest.expiry == DUE or any(newest.version in site.early_versions for site in sites):
            require(sites[0].document.deleted, "no older write outlives an expired one")
        else:
            require(sites[0].document.version == newest.version, "an expiry beats no write")

    def list_successors(self, state: State) -> Iterator[State]:
        sites, is_quiescent = state.sites, True
        for site_id in (0, 1):
            site, peer = sites[site_id], sites[1 - site_id]
            for pair in self.list_inevitable_steps(site, site_id, peer):
                is_quiescent = False
                yield state._replace(sites=pair if site_id == 0 else (pair[1], pair[0]))
            for outcome, budget in self.list_optional_steps(site, site_id, state.budget):
                yield state._replace(sites=(outcome, peer) if site_id == 0 else (peer, outcome), budget=budget)
        if is_quiescent:
            self.check_quiescent(sites)
        if state.budget.restores and not any(is_blocked(site) for site in sites):
            if state.backup is None:
                yield state._replace(backup=sites[0])
            elif not any(site.backlog for site in sites):
                yield State(self.restore_site(state.backup, *sites), spend_budget(state.budget, "restores"))

    def explore(self, budget: Budget) -> int:
        start = State((Site(), Site()), budget)
        visited, pending = {start}, [start]
        while pending:
            successors = set(self.list_successors(pending.pop())) - visited
            visited |= successors
            pending.extend(successors)
        return len(visited)


SCENARIOS = {
    "purge": Budget(put=2, touch=1, purges=2),
    "delete": Budget(put=2, delete=1, imports=1, purges=1),
    "locks": Budget(put=1, touch=1, lock=2, purges=1),
    "restore": Budget(put=2, purges=1, restores=1),
    "clocks": Budget(put=2, purges=1, wrong_clocks=1),
    "clocks-restore": Budget(put=1, lock=1, restores=1, wrong_clocks=1),
}
MUTANTS = {
    "expiry-is-a-delete": "purge",
    "expiry-leaves-no-tombstone": "purge",
    "touch-is-local": "purge",
    "target-skips-expired-write": "purge",
    "read-commits-nothing": "purge",
    "both-sites-purge": "purge",
    "marker-needs-tombstone": "purge",
    "marker-skips-expiry": "purge",
    "import-clears-expiry": "delete",
    "expiry-ignores-locks": "locks",
    "merge-compares-states": "restore",
    "tombstone-drops-expiry": "restore",
    "expiry-trusts-one-site": "clocks",
    "no-expiry-marker": "clocks",
    "expiry-marker-ignores-version": "clocks",
    "merge-keeps-unexpired-copy": "clocks-restore",
}

if __name__ == "__main__":
    sys.exit(run_checks(SCENARIOS, MUTANTS, lambda mutant, budget: Model(mutant).explore(budget)))
