#!/usr/bin/env python3
"""Exhaustive model check of rule 8 and of rule 7's floors in docs/replication-rules.md.

One partition with two keys at one site, and both sites' times. Explores every interleaving
of clock steps and corrections, writes, deletes, imports, a lock with its queue, remote
writes, purges and returns of the hybrid clock. True time does not advance, so a timestamp
is either near NOW or far ahead. Each mutant removes one rule and must violate a promise.

Usage: check_clocks.py [scenario | mutant ...]
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from check_model import PromiseViolation, require

NOW = 100
BOUND = 50
RETENTION = 200
WRONG_TIMES = (1000, 2000)
KEYS = (0, 1)
LOCKED_KEY = 0


class Document(NamedTuple):
    timestamp: int = 0
    cas: int = 0
    deleted: bool = False
    # The remaining fields are the checker's history, and survive a purge.
    highest_timestamp: int = 0
    highest_cas: int = 0
    issued: frozenset[int] = frozenset()
    written_meanwhile: bool = False


class QueuedWrite(NamedTuple):
    arrival: int
    cap: int = sys.maxsize
    holder_timestamp: int = 0  # of the write that overtook this one
    low_reserved: int = 0
    high_reserved: int = 0


class Budget(NamedTuple):
    steps: int = 0
    writes: int = 0
    deletes: int = 0
    imports: int = 0
    locks: int = 0
    remote_writes: int = 0
    accepts: int = 0


class State(NamedTuple):
    site_times: tuple[int, int] = (NOW, NOW)
    running_time: int = NOW
    hybrid_clock: int = 0
    purge_floor: int = 0
    cas_floor: int = 0
    documents: tuple[Document, ...] = (Document(), Document())
    locked: bool = False
    queue: tuple[QueuedWrite, ...] = ()
    queue_capped: bool = False
    step_authorized: bool = False  # history: both sites agreed on a wrong time, or an operator accepted one


def replace_document(state: State, key: int, document: Document) -> State:
    return state._replace(documents=(*state.documents[:key], document, *state.documents[key + 1 :]))


def record_issued(state: State, key: int, timestamp: int) -> State:
    document = state.documents[key]
    require(timestamp not in document.issued, "no (key, version) is issued twice")
    return replace_document(state, key, document._replace(issued=document.issued | {timestamp}))


def is_corrected(state: State) -> bool:
    return state.site_times == (NOW, NOW)


class Model:
    def __init__(self, mutant: str = "") -> None:
        self.mutant = mutant

    def set_site_times(self, state: State, site_times: tuple[int, int]) -> State:
        local_time, remote_time = site_times
        agreed = local_time == remote_time
        state = state._replace(
            site_times=site_times, step_authorized=state.step_authorized or (agreed and local_time != NOW)
        )
        if agreed or self.mutant == "follow-own-site":
            state = state._replace(running_time=local_time)
        if not agreed or state.hybrid_clock <= local_time + BOUND or self.mutant == "no-return":
            return state
        state = state._replace(hybrid_clock=local_time)
        if self.mutant == "no-arrival-cap":
            return state
        queue = tuple(write._replace(cap=min(write.cap, local_time)) for write in state.queue)
        return state._replace(queue=queue, queue_capped=bool(queue))

    @staticmethod
    def advance_clock(state: State) -> State:
        return state._replace(hybrid_clock=max(state.hybrid_clock + 1, state.running_time))

    def store_version(self, state: State, key: int, timestamp: int, deleted: bool) -> State:
        document = state.documents[key]
        cas = max(timestamp, document.cas + 1, state.cas_floor + 1)
        require(timestamp > document.highest_timestamp, "version never decreases")
        require(cas > document.highest_cas, "CAS never decreases")
        if timestamp <= state.running_time + BOUND or self.mutant == "follow-any-timestamp":
            state = state._replace(hybrid_clock=max(state.hybrid_clock, timestamp))
        written_meanwhile = document.written_meanwhile or timestamp > NOW + BOUND
        stored = Document(timestamp, cas, deleted, timestamp, cas, document.issued, written_meanwhile)
        return replace_document(state, key, stored)

    def write_local(self, state: State, key: int, arrival: int, deleted: bool = False) -> State:
        document = state.documents[key]
        timestamp = max(arrival, (document.timestamp or state.purge_floor) + 1)
        if timestamp > NOW + BOUND and not document.written_meanwhile:
            require(not is_corrected(state), "a wrong clock does not outlive its correction")
            require(state.step_authorized, "one site's step dates no write")
        return self.store_version(record_issued(state, key, timestamp), key, timestamp, deleted)

    def write_as_holder(self, state: State) -> State:
        floor = state.documents[LOCKED_KEY].timestamp or state.purge_floor
        length = len(state.queue)
        timestamp = max(state.hybrid_clock, floor + 1) + length
        queue = tuple(
            QueuedWrite(write.arrival, write.cap, timestamp, floor + 1 + index, timestamp - length + index)
            for index, write in enumerate(state.queue)
        )
        return self.write_local(state._replace(locked=False, queue=queue), LOCKED_KEY, timestamp)

    def apply_head(self, state: State) -> State:
        head, capped = state.queue[0], state.queue_capped
        state = state._replace(queue=state.queue[1:], queue_capped=capped and len(state.queue) > 1)
        arrival = min(head.arrival, head.cap)
        if not head.holder_timestamp:
            return self.write_local(state, LOCKED_KEY, arrival)
        use_high_range = capped and self.mutant != "losers-at-capped-arrival"
        timestamp = head.high_reserved if use_high_range else max(arrival, head.low_reserved)
        require(timestamp < head.holder_timestamp, "a holder's version exceeds those of its losers")
        return record_issued(state, LOCKED_KEY, timestamp)

    def list_purges(self, state: State, key: int) -> Iterator[State]:
        document = state.documents[key]
        local_only = self.mutant == "purge-on-local-time"
        purge_time = state.running_time if local_only else min(state.running_time, *state.site_times)
        if not document.deleted or document.timestamp + RETENTION > purge_time:
            return
        # NOW + BOUND stands for the time as it ran before the forward step.
        if document.timestamp > NOW + BOUND and self.mutant != "purge-after-step":
            return
        require(document.timestamp + RETENTION <= min(state.site_times), "no early purge")
        floor = document.cas if self.mutant == "single-floor" else document.timestamp
        cas_floor = 0 if self.mutant == "no-cas-floor" else max(state.cas_floor, document.cas)
        state = state._replace(purge_floor=max(state.purge_floor, floor), cas_floor=cas_floor)
        yield replace_document(state, key, document._replace(timestamp=0, cas=0, deleted=False))

    def list_key_steps(self, state: State, key: int, budget: Budget) -> Iterator[tuple[State, str]]:
        document, advanced = state.documents[key], self.advance_clock(state)
        if key == LOCKED_KEY and (state.locked or state.queue):
            if budget.writes:
                yield advanced._replace(queue=(*state.queue, QueuedWrite(advanced.hybrid_clock))), "writes"
            if budget.writes and state.locked:
                yield self.write_as_holder(advanced), "writes"
            return
        yield from ((purged, "") for purged in self.list_purges(state, key))
        if budget.writes:
            yield self.write_local(advanced, key, advanced.hybrid_clock), "writes"
        if budget.deletes:
            yield self.write_local(advanced, key, advanced.hybrid_clock, deleted=True), "deletes"
        if budget.locks and key == LOCKED_KEY:
            yield state._replace(locked=True), "locks"
        if budget.imports and document.timestamp and not document.deleted:
            cas = max(advanced.hybrid_clock, document.cas + 1, state.cas_floor + 1)
            yield replace_document(advanced, key, document._replace(cas=cas, highest_cas=cas)), "imports"
        if budget.remote_writes:
            timestamp = max(state.site_times[1], document.highest_timestamp + 1)
            for deleted in (False, True):
                yield self.store_version(state, key, timestamp, deleted), "remote_writes"

    def list_steps(self, state: State, budget: Budget) -> Iterator[tuple[State, str]]:
        """Yields each successor with the budget field that it consumes, or an empty string."""
        if budget.steps:
            for time in (NOW, *WRONG_TIMES):
                for site_times in ((time, state.site_times[1]), (state.site_times[0], time), (time, time)):
                    yield self.set_site_times(state, site_times), "steps"
        if budget.accepts:
            yield state._replace(running_time=state.site_times[0], step_authorized=True), "accepts"
        if state.locked:
            yield state._replace(locked=False), ""
        elif state.queue:
            yield self.apply_head(state), ""
        for key in KEYS:
            yield from self.list_key_steps(state, key, budget)

    def explore(self, budget: Budget) -> int:
        start = (State(), budget)
        visited, pending = {start}, deque([start])
        while pending:
            state, remaining = pending.popleft()
            for next_state, field in self.list_steps(state, remaining):
                consumed = {field: getattr(remaining, field) - 1} if field else {}
                successor = (next_state, remaining._replace(**consumed))
                if successor not in visited:
                    visited.add(successor)
                    pending.append(successor)
        return len(visited)


SCENARIOS = {
    "steps": Budget(steps=4, writes=3, remote_writes=1, accepts=1),
    "queue": Budget(steps=4, writes=5, locks=2),
    "purge": Budget(steps=3, writes=2, deletes=1, imports=1, remote_writes=1, accepts=1),
}
MUTANTS = {
    "follow-own-site": "steps",
    "no-return": "steps",
    "follow-any-timestamp": "steps",
    "no-arrival-cap": "queue",
    "losers-at-capped-arrival": "queue",
    "purge-on-local-time": "purge",
    "purge-after-step": "purge",
    "single-floor": "purge",
    "no-cas-floor": "purge",
}


def check_case(name: str) -> bool:
    """Returns whether the scenario `name` keeps every promise, or the mutant `name` violates one."""
    try:
        state_count = Model(name if name in MUTANTS else "").explore(SCENARIOS[MUTANTS.get(name, name)])
    except PromiseViolation as violation:
        print(f"{name}: violates '{violation}'", flush=True)
        return name in MUTANTS
    print(f"{name}: no violation in {state_count:,} states", flush=True)
    return name not in MUTANTS


if __name__ == "__main__":
    results = [check_case(name) for name in sys.argv[1:] or [*MUTANTS, *SCENARIOS]]
    sys.exit(0 if all(results) else 1)
