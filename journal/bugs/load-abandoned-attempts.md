# A load succeeded while its abandoned requests could still land

- **Found by** an independent test of backup, export and load.
- **Symptom.** With one node paused for over 90 s, `load --overwrite` exited with 0. When the node resumed, its buffered requests replaced later lines and later writes of other clients.
- **Cause.** `WriteWindow` repeated a write with an unknown outcome, and reported only the second answer. The restore of a lost document ignored the outcome of its first write.
- **First fix, in 0.3.0.** `load` exited with 1 after any unanswered write, and a restore stopped. A load that is long enough to meet one leader change could then never succeed.

## Resolving the outcome

An unanswered attempt can be in three locations.

| Location | What decides it |
|---|---|
| The old leader's Raft log | A linearizable read at the new leader: the entry is then committed or never will be |
| A lock's queue | The resolver waits until `$queued_writes` is 0 |
| A socket or the memory of a paused node | Only a leader executes it. The KV port never forwards, and the HTTP writes now go to the leader with `Leader-Only: true`; forwarding by the resumed node was the symptom above. The client resets a silent connection, so its kernel retransmits nothing |

`WriteResolver` reads this site's entry of the version vector before the first attempt and after an unanswered one. If the entry is unchanged,
no local write has happened, and it sends the write again. Otherwise it sends nothing: the record counts as loaded if the document has its body and
flags, and as superseded if not.

| Option | Why not |
|---|---|
| Repeat blindly | Replaces a write, or undoes a delete, that followed a successful first attempt |
| Read only after the failure | A tombstone or an identical document may precede the load, so it can neither count nor decide |
| Compare the CAS or the version | An import changes the first, and a replicated write both, although the attempt was lost |
| One change sequence per partition, taken at the start | Mistakes the load's own earlier line of a key for another client's write |
| A condition "unchanged since", tested by the leader | Needs no first read and fences everything, but changes the write path and the queue's format. Migrated writes, which keep their timestamp, would give the same |

An overwrite is conditional on what was read, so a delayed attempt replaces nothing. On a locked document, and after one CAS mismatch, it
is unconditional, so it still loses to a lock's holder and cannot starve.

## Fencing

A delayed insert or unconditional write could still take effect after the resolution, if its node kept or regained the leadership and had left it unread.
Each leadership now has a random fence, which every attempt carries, and which the leader tests on arrival. After an unanswered attempt, the client revokes
the fence before it reads the key. The leader confirms that after its earlier writes have committed. The partition's other attempts are refused, and repeated.

| Option | Why not |
|---|---|
| Test on arrival that this site's vector entry is unchanged | A load could starve on a busy key, and two attempts could both join a lock's queue |
| Drop the input of a connection that has been reset | The reset can be lost, and a stalled event loop may already have read the request |
| A deadline in each attempt | Safety would depend on a clock, and each resolution would wait for it |

A fenced put takes the general path instead of the batch of small writes; that cost was not measured. A site that runs 0.3.0 has no fences.

**Cost.** Loads of 200,000 documents of 450 bytes into one warm cluster of 2 x 3 nodes, alternating with the client of 0.3.0, on a busy machine. The read
adds 14 and 17% to the servers' CPU time for inserts (two pairs), and 28% for overwrites (one pair). The client's CPU time rose by 0 to 13%. A rerun sends no body for a key that exists.

**Trials.** Two SIGKILLs during an insert of 300,000 lines left 52 writes unanswered, and a SIGSTOP during an overwrite left 55. Both loads counted every line
once and exited with 0. An HTTP write waited 90 s for a paused leader; the client now abandons it once that node has left the map. The trial also showed that `KvClient.connect` waited for ever for a paused node,
because its timer started only after the handshakes.

**Tests.** `WriteResolverTest`, `WriteFenceTest`, `WriteFencesTest`, `LoadFailoverIT`.
