"""Checks every state of one partition's proof that it is new (rule 10), and six variants that must fail.

Both sites start empty. East may lose its disks once, either site may restart, and any step may never happen, which
covers a cut link. A merge is one step here; the simulator checks its messages.
"""

import sys
from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

EAST, WEST = 0, 1
MAX_WRITE_COUNT = 3


class Variant(Enum):
    RULE = auto()
    NO_PROOF = auto()
    ONE_HANDSHAKE_SUFFICES = auto()
    HANDSHAKES_BOTH_WAYS_SUFFICE = auto()
    PROOF_NOT_DURABLE = auto()
    REBUILD_IF_PEER_HAS_WRITES = auto()
    MEMBERS_NOT_ASKED = auto()


class Side(NamedTuple):
    has_history: bool = False
    generation: int = 0
    writes: frozenset[int] = frozenset()
    stream: tuple[int, ...] = ()
    trimmed_sequence: int = 0
    checkpoint: int = 0
    checkpoint_generation: int = 0
    is_proven: bool = False
    is_overridden: bool = False
    is_merging: bool = False
    has_served: bool = False
    # A restart clears the remaining fields.
    awaited_sequence: int | None = None
    has_seen_offer: bool = False
    is_streaming: bool = False


class State(NamedTuple):
    sides: tuple[Side, Side] = (Side(), Side())
    write_count: int = 0
    peer_writes_at_wipe: frozenset[int] = frozenset()
    is_held_by_other_members: bool = False


def is_serving(side: Side, variant: Variant) -> bool:
    has_proof = side.is_proven or variant is Variant.NO_PROOF
    return side.has_history and (side.is_overridden or (has_proof and not side.is_merging))


def restart_side(side: Side) -> Side:
    return side._replace(awaited_sequence=None, has_seen_offer=False, is_streaming=False)


def run_handshake(source: Side, target: Side, variant: Variant) -> tuple[Side, Side]:
    has_gap = target.checkpoint < source.trimmed_sequence
    target = target._replace(has_seen_offer=True, is_merging=target.is_merging or has_gap)
    has_gone_backward = target.checkpoint > 0 and target.checkpoint_generation != source.generation
    if variant is Variant.REBUILD_IF_PEER_HAS_WRITES and not source.is_proven and target.stream:
        has_gone_backward = True
    source = source._replace(awaited_sequence=len(target.stream), is_merging=source.is_merging or has_gone_backward)
    return source, target


def may_record_proof(side: Side, variant: Variant) -> bool:
    if side.awaited_sequence is None:
        return False
    if side.is_proven or side.is_merging or variant is Variant.ONE_HANDSHAKE_SUFFICES:
        return True
    if variant is Variant.HANDSHAKES_BOTH_WAYS_SUFFICE:
        return side.has_seen_offer
    return side.checkpoint >= side.awaited_sequence


def merge_side(side: Side, peer: Side) -> Side:
    return side._replace(
        writes=side.writes | peer.writes,
        checkpoint=len(peer.stream),
        checkpoint_generation=peer.generation,
        is_merging=False,
    )


def list_side_steps(side: Side, peer: Side, variant: Variant) -> Iterator[tuple[str, Side, Side]]:
    is_proof_kept = side.is_proven and variant is not Variant.PROOF_NOT_DURABLE
    yield "restart", restart_side(side)._replace(is_proven=is_proof_kept), peer
    if not is_serving(side, variant):
        yield "override", side._replace(is_proven=True, is_overridden=True), peer
    if may_record_proof(side, variant):
        yield "prove", side._replace(is_proven=True, is_streaming=True, awaited_sequence=None), peer
    if not peer.has_history:
        return
    yield "handshake", *run_handshake(side, peer, variant)
    if side.is_merging:
        yield "merge", merge_side(side, peer), merge_side(peer, side)
    elif side.is_streaming and peer.has_seen_offer and not peer.is_merging:
        yield "trim", side._replace(trimmed_sequence=peer.checkpoint), peer
        if peer.checkpoint < len(side.stream):
            target = peer._replace(
                writes=peer.writes | {side.stream[peer.checkpoint]},
                checkpoint=peer.checkpoint + 1,
                checkpoint_generation=side.generation,
            )
            yield "send", side, target


def list_steps(state: State, variant: Variant) -> Iterator[tuple[str, State]]:
    def replace_sides(index: int, side: Side, peer: Side) -> State:
        east, west = (
            each._replace(has_served=each.has_served or is_serving(each, variant))
            for each in ((side, peer) if index == EAST else (peer, side))
        )
        return state._replace(sides=(east, west))

    for index, name in enumerate(("east", "west")):
        side, peer = state.sides[index], state.sides[1 - index]
        if side.has_history:
            for step, next_side, next_peer in list_side_steps(side, peer, variant):
                yield f"{name} {step}", replace_sides(index, next_side, next_peer)
        elif index == WEST or not state.is_held_by_other_members or variant is Variant.MEMBERS_NOT_ASKED:
            yield f"{name} start", replace_sides(index, side._replace(has_history=True), peer)
        if is_serving(side, variant) and state.write_count < MAX_WRITE_COUNT:
            write = state.write_count
            writer = side._replace(writes=side.writes | {write}, stream=(*side.stream, write))
            yield f"{name} write", replace_sides(index, writer, peer)._replace(write_count=write + 1)
    east, west = state.sides
    if east.has_history and east.generation == 0:
        wiped = state._replace(sides=(Side(generation=1), west), peer_writes_at_wipe=west.writes)
        yield "east wipe", wiped
        yield "east wipe of the initial members after a move", wiped._replace(is_held_by_other_members=True)


def find_violation(state: State, variant: Variant) -> str | None:
    east, west = state.sides
    if east.has_history and state.is_held_by_other_members:
        return "one site has two histories"
    if is_serving(east, variant) and not east.is_overridden and not state.peer_writes_at_wipe <= east.writes:
        return "a side serves without a document that existed before its wipe"
    if any(side.has_served and not is_serving(side, variant) for side in state.sides):
        return "a side that has served waits for the link"
    if west.is_merging or (east.is_merging and east.generation == 0):
        return "a side that lost nothing merges"
    return None


def check_variant(variant: Variant) -> tuple[int, str | None]:
    """Returns the number of states visited, and the shortest counterexample if there is one."""
    traces: dict[State, tuple[str, ...]] = {State(): ()}
    queue = [State()]
    for state in queue:
        if violation := find_violation(state, variant):
            return len(traces), f"{violation}: {', '.join(traces[state])}"
        for step, successor in list_steps(state, variant):
            if successor not in traces:
                traces[successor] = (*traces[state], step)
                queue.append(successor)
    return len(traces), None


def main() -> int:
    unexpected_count = 0
    for variant in Variant:
        state_count, counterexample = check_variant(variant)
        print(f"{variant.name}: {state_count} states, {counterexample or 'no violation'}")
        unexpected_count += (counterexample is None) != (variant is Variant.RULE)
    return 1 if unexpected_count else 0


if __name__ == "__main__":
    sys.exit(main())
