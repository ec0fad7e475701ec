# Outcomes across a change of leader

## Problem

A leader answered every unfinished write with "ambiguous" when its leadership ended. A transfer drained the log first,
but not the queues of locked documents, so each drain failed every write behind a lock. One rebalance under load had 35
ambiguous outcomes beside 887,655 acknowledged writes.

## Writes behind a lock

| Option | Finding |
|---|---|
| Delay the transfer until the queues are empty | Not built. A hot document's queue is never empty, and an unhealthy node must hand over at once |
| The successor logs each result, and the former leader reads it as a follower | Not built. A rebalance removes that replica long before a 30 s lock ends |
| The queued write stores its client's address, and the leader that lands it sends the result | Chosen. It costs 9 bytes per queued write and survives any number of handovers |

Results are not durable. If the landing leader crashes between the commit and the send, the client still gets "ambiguous".

## Uncommitted entries

Only the committed prefix of the log is evidence. `ProposalOutcomeTest` shows, with five voters, an entry that is
truncated on its proposer and commits afterwards.

## The cluster map

The Java SDK cancels its requests to a node that leaves the map (`CHANNEL_CLOSED_WHILE_IN_FLIGHT`); `RollingRestartIT`
fails that way without a lease. Listing every node costs a 2.5 s stall when one is paused (client-protocol.md). So a live
node asks for a lease, which a paused one cannot.

The end of a lease needs a higher revision. A new epoch would let an isolated node, whose leases expire too, outrank the
majority's map. Instead `rev` is doubled, and is odd while no node has a lease.

## Answering before the leader's sync

The leader already counted only its synced entries toward a quorum, so the old-disk argument is unchanged. The engine can
now be flushed ahead of the log, a state that recovery already handled for old logs. The first entry of a term still
waits for the local sync, so no entry is applied before an earlier reset of the replica is durable.

## Wrong guesses

- **A released lock needs only the 10 s of the drain.** The release may be uncommitted and then discarded. The timeout now
  counts from the latest expiry that the leader has seen.
- **Ignoring `ELECTION_IN_PROGRESS` stops `/ready` from flapping.** The simulator found two more causes: a promoted
  learner that has applied nothing looks like an empty partition, and followers that have never contacted each other
  report `QUORUM_UNAVAILABLE` during a handover (2 of 400 seeds).
- **Some replica has applied every acknowledged write.** The linearizability checker assumed so. A former leader answers
  from its commit index, so the checker now waits for the first replica to apply that index.
- **Only queued writes outlive a handover.** Large writes can wait seconds for their turn, so the exit and the lease count
  every unanswered request.
- **A node without replicas can be removed.** Peers and SDKs then disconnect from it, which failed `MembershipIT`. The
  removal now waits for the end of its lease.

## Membership changes before this design

On one shared 32-core machine, with 2 x 3 nodes at the start.

| Run | Result |
|---|---|
| `RollingRestartIT`: all three nodes of a site, 16 partitions, Java SDK with default retries | 14,340 and 19,647 writes in two runs; 0 failed, 0 ambiguous |
| `add-node`, then `remove-node`: 1,024 partitions, 211,000 documents, under `bench --rate 2000` | 37 s and 15 s in one run. No promise violated; 35 ambiguous outcomes beside 887,655 acknowledged writes; lag peaked at 3.2 s |
