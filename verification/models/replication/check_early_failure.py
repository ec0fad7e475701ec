#!/usr/bin/env python3
"""Exhaustive model check of rule 5's early failure (docs/replication-rules.md): one document at one site.

Explores every interleaving of conditional, unconditional and replicated writes with locks, the holder's
write, the drain, commits, read-index confirmations and a failover that the old leader has not noticed.
Each mutant removes one part of the rule and must violate a property.

Usage: check_early_failure.py [rule | mutant ...]
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple


class Write(NamedTuple):
    is_delete: bool
    condition: str  # none | absent | exists | cas | replicated
    cas: int = 0


class Document(NamedTuple):
    cas: int = 1
    deleted: bool = False
    locked: bool = True
    queue: tuple[Write, ...] = ()


class Failure(NamedTuple):
    """An early failure that its client has not received yet."""

    write: Write
    uncommitted_count: int  # log entries that must commit before the answer
    is_confirmed: bool
    is_held: bool
    was_false: bool  # whether the condition was false in a committed state during the request


class State(NamedTuple):
    log: tuple[Document, ...] = (Document(),)  # the committed state, then the leader's uncommitted ones
    stale_view: Document | None = None  # the newest state of a deposed leader
    failure: Failure | None = None  # Failures do not affect each other, so only the latest is tracked.
    remaining_writes: int = 3
    remaining_locks: int = 1


class PropertyViolation(Exception):
    pass


def is_satisfied(write: Write, document: Document) -> bool:
    if write.condition == "absent":
        return document.deleted
    if write.condition in ("exists", "cas"):
        return not document.deleted and write.cas in (0, document.cas)
    return True


def is_blocked(document: Document) -> bool:
    return document.locked or bool(document.queue)


def follows_queued_delete(write: Write, document: Document) -> bool:
    return write.condition == "absent" and any(entry.is_delete for entry in document.queue)


def apply_write(write: Write, document: Document) -> Document:
    if not is_satisfied(write, document):
        return document
    return document._replace(cas=document.cas + 1, deleted=write.is_delete)


def list_writes(document: Document) -> Iterator[Write]:
    yield from (Write(is_delete, condition) for is_delete in (False, True) for condition in ("none", "replicated"))
    yield from (Write(False, "absent"), Write(False, "exists"), Write(True, "cas", document.cas))
    yield from (Write(False, "cas", cas) for cas in {-1, 1, document.cas})  # -1 is the lock sentinel


class Model:
    def __init__(self, mutant: str) -> None:
        self.mutant = mutant

    def fails_early(self, write: Write, document: Document) -> bool:
        if is_satisfied(write, document) or (self.mutant == "always-queue" and is_blocked(document)):
            return False
        if self.mutant == "ignore-replicated-delete":
            document = document._replace(queue=tuple(w for w in document.queue if w.condition != "replicated"))
        return self.mutant == "ignore-queued-delete" or not follows_queued_delete(write, document)

    def submit_write(self, state: State, write: Write) -> State:
        newest = state.log[-1]
        if not self.fails_early(write, newest):
            if not is_satisfied(write, newest) and not follows_queued_delete(write, newest):
                raise PropertyViolation("only a queued delete keeps a false condition waiting")
            queued = newest._replace(queue=(*newest.queue, write))
            return state._replace(log=(*state.log, queued if is_blocked(newest) else apply_write(write, newest)))
        drained = newest
        for entry in newest.queue:
            drained = apply_write(entry, drained)
        if newest.locked and is_satisfied(write, drained):
            raise PropertyViolation("a lock fails no write that would succeed in arrival order")
        is_mismatch = write.condition == "cas" and not newest.deleted
        is_held = is_mismatch and is_blocked(newest) and self.mutant != "no-hold"
        if is_mismatch and newest.locked and not is_held:
            raise PropertyViolation("a CAS loop waits for a release or a timer")
        uncommitted_count = 0 if self.mutant == "no-commit-wait" else len(state.log) - 1
        failure = Failure(write, uncommitted_count, False, is_held, not is_satisfied(write, state.log[0]))
        return state._replace(failure=failure)

    def list_client_steps(self, state: State) -> Iterator[State]:
        committed, newest = state.log[0], state.log[-1]
        if state.remaining_locks and not newest.locked and not newest.deleted:
            yield state._replace(log=(*state.log, newest._replace(locked=True)), remaining_locks=0)
        if not state.remaining_writes:
            return
        state = state._replace(remaining_writes=state.remaining_writes - 1)
        for write in list_writes(committed):
            yield self.submit_write(state, write)
            # A deposed leader cannot confirm a read-index, so it answers only if it skips that.
            if self.mutant == "no-read-index" and state.stale_view and self.fails_early(write, state.stale_view):
                yield state._replace(failure=Failure(write, 0, True, False, not is_satisfied(write, committed)))
        if newest.locked:
            survivors = tuple(entry for entry in newest.queue if entry.condition not in ("none", "exists"))
            for is_delete in (False, True):
                yield state._replace(log=(*state.log, Document(newest.cas + 1, is_delete, False, survivors)))

    def list_system_steps(self, state: State) -> Iterator[State]:
        newest = state.log[-1]
        if newest.locked:
            yield state._replace(log=(*state.log, newest._replace(locked=False)))
        elif newest.queue:
            head, rest = newest.queue[0], newest._replace(queue=newest.queue[1:])
            yield state._replace(log=(*state.log, apply_write(head, rest)))
            if head.condition == "replicated":  # it may also lose by version
                yield state._replace(log=(*state.log, rest))
        if len(state.log) > 1:
            failure = state.failure and state.failure._replace(
                uncommitted_count=max(0, state.failure.uncommitted_count - 1),
                was_false=state.failure.was_false or not is_satisfied(state.failure.write, state.log[1]),
            )
            yield state._replace(log=state.log[1:], failure=failure)
        if state.stale_view is None:  # a failover drops the uncommitted entries, and answers "not leader"
            stale_view = newest if self.mutant == "no-read-index" else Document()
            yield state._replace(log=state.log[:1], stale_view=stale_view, failure=None)

    @staticmethod
    def list_answer_steps(state: State) -> Iterator[State]:
        failure = state.failure
        if failure is None:
            return
        if failure.is_held or not failure.is_confirmed:  # the hold ends first, at any time; then the read-index
            yield state._replace(failure=failure._replace(is_held=False, is_confirmed=not failure.is_held))
        elif failure.uncommitted_count == 0:
            if not failure.was_false:
                raise PropertyViolation("a failed condition is linearizable")
            yield state._replace(failure=None)

    def count_states(self) -> int:
        visited, frontier = {State()}, deque([State()])
        while frontier:
            state = frontier.popleft()
            steps = {*self.list_client_steps(state), *self.list_system_steps(state), *self.list_answer_steps(state)}
            frontier.extend(steps - visited)
            visited |= steps
        return len(visited)


MUTANTS = (
    "always-queue",
    "ignore-queued-delete",
    "ignore-replicated-delete",
    "no-hold",
    "no-commit-wait",
    "no-read-index",
)


def has_expected_result(name: str) -> bool:
    try:
        print(f"{name}: no violation in {Model(name).count_states():,} states", flush=True)
    except PropertyViolation as violation:
        print(f"{name}: violates '{violation}'", flush=True)
        return name in MUTANTS
    return name == "rule"


if __name__ == "__main__":
    results = [has_expected_result(name) for name in sys.argv[1:] or (*MUTANTS, "rule")]
    sys.exit(0 if all(results) else 1)
