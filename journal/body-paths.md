# Paths in the body, counters and verdicts on the KV port

A path edit or an increment becomes an ordinary write of the whole body when it lands. Only a lock's queue and forwarded
replies have new formats. The problem is that a 50-byte request can make a shard parse and write 20 MiB.

## Parsing

| Option | Result |
|---|---|
| A Jackson tree | Not built: it reformats numbers and whitespace, and allocates a node per value. It is the tests' model |
| One streaming pass and splice per path | Not built: 16 paths would take 16 passes, 1.3 to 5.6 s by the figures below |
| One resumable pass that divides large containers into runs of 2 KiB | Chosen. Each run records which of the request's names it holds, and an edit parses only the runs that it touches |

Sixteen counter edits of the last element of a 20 MiB body, three runs on a shared machine, in milliseconds:

| Body | Whole pass | Longest 64 KiB step | Edits and copy |
|---|--:|--:|--:|
| Objects of four fields | 82-104 | 0.6-5.5 | 21-27 |
| 10 million digits | 309-355 | 1.6-3.7 | 17-23 |
| 1.7 million distinct names | 244-305 | 2.4-3.0 | 7-8 |
| One string | 5-9 | 4-8 | 14-17 |
| One field name | 118-150 | 118-147 | 3-18 |

A step cannot end inside a token, which the last row shows. One edit of a 1 KB body takes about 10 µs.

A large patch is parsed in scheduler slices while it waits in `LargeWriteQueue` or at the head of a lock's queue. If a
replicated write changes the document meanwhile, the patch parses the new body in one piece, so that it cannot starve.
Lookups change nothing, so they parse large bodies on other threads.

## Lock queues

A queued patch is charged to the drain budget with the body's size. The holder can still enlarge the body afterwards, and
1,000 patches behind a 16 MiB write once took 236 s to drain. They are [evaluated on the locked document](bugs/losers-to-lock-holder.md).

## Verdicts

An SDK returns a write's CAS, which usually equals its timestamp. On a document dated in the future, an import makes the
CAS of one write equal the timestamp of the next, so a verdict by CAS could be another write's. The mutation token carries
the timestamp instead. When the two are equal, the frame writes the token from its CAS and allocates nothing.
