# The history checker and the load generator

The benchmark has to check tens of millions of operations, timeouts included, and say exactly which writes belong in
the conflict logs.

## Predicting the losers

| Option | Outcome |
|---|---|
| Use the CAS that the KV protocol returns | Rejected: after an import the CAS exceeds the version's timestamp |
| Return the timestamp, and infer concurrency from the client's clock | Rejected: most conflicts fall within the replication lag, where either outcome is legal |
| Return the document's vector, through a private HELLO feature | Chosen |

A remote write loses exactly if the target held a higher version while its vector did not cover that write. The
response to the winning write shows that state. The vector comes from the servers, so the checker tests it too: each
entry must belong to a write that had been sent, and the states must form one chain that agrees with real time. That
also reduces linearizability to sorting, with no search.

Every run without indeterminate writes had exactly as many records as predicted losers, up to 199,385.

## Cost

- The history takes 64 bytes per operation in 256 files, split by key. Checking a synthetic Zipf history of 52 million
  operations took 57 s in a 3 GiB heap on a loaded machine. The largest real one had 20 million.
- A 1 KB document costs 0.8-0.95 µs: templates are copied and their digits drawn anew. The Cassandra experiment's pool
  of 16,384 documents is cheaper, but a compressor with a long window could memorize it. The first template compressed
  4.6x in a batch, which flattered the link; four more random digits per event gave 4.3x.

### Headroom over faster servers

async-profiler on one `bench` process, standard mix, `--zipf 0 --keys 150000 --concurrency 2048 --threads 2 --no-importers --skip-verify`, 20 s against
2 x 3 nodes of 0.3.0 on a busy machine. Each figure is the whole run's samples divided by its acknowledged writes, so it includes the preload and the final reads.
Three alternating runs each:

| CPU per write, µs | Before | After |
|---|---|---|
| Generator threads, with their sockets | 2.43, 1.89, 2.26 | 1.91, 1.88, 1.90 |
| Checker | 0.63, 0.41, 0.31 | 0.35, 0.28, 0.33 |
| Garbage collector | 0.19, 0.15, 0.12 | 0.11, 0.10, 0.10 |
| History files and conflict logs | 0.17, 0.18, 0.13 | 0.13, 0.13, 0.12 |

The changes were a multiplication instead of the division in `nextInt(bound)`, which had 8% of the generator's samples, and no streams for keys without failed requests and one
read buffer per bucket in the checker. They were measured together, and the gain is within the spread of the runs. The servers took 172 µs per write in a longer run,
so servers at a third of that still cost over 20 times as much as `bench`, and one generator thread suffices for an estimated 500,000 writes/s. The largest remaining cost is the socket write, at 0.3 µs.

Before the changes the generator allocated 2.4 KB per write, of which 1.0 KB is the body and 0.4 KB the responses, and the checker 1.2 KB. Generating the body straight into the socket's buffer was not built: it could save no
more than a part of the collector's 0.1 µs.

In a run on 96 nodes, every client sent its status polls and its export of the conflict logs to the first node, which ran at 85% against a median of 24%.
Each client now rotates the node list by its index. A single client still polls the first node, so the fault scenarios observe the cluster as before.

## Wrong guesses about P4

A client cannot see a replicated write arrive at a locked document, yet P4 counts from the lock in force on arrival.

1. **Assume arrival within 5 s.** After a link cut, the demo reported catch-up time as 10-13 s of lock delay.
2. **Widen that margin by the measured lag.** Looser, and still a guess.
3. **Send a marker** (chosen). A write to an unlocked key of the same partition follows the write, and the stream is
   ordered, so a readable marker proves the arrival.

The full-size `locks` scenario also reported 22, 347 and 159 writes as about 27 s late in three successive runs. Each
time the checker had started to probe one lock too late: after an unconfirmed release, after an arrival while no known
lock was held, and after a holder's write that timed out but took effect. A delay equal to one hold time was the clue.
With a probe at every change of the lock's state, the maximum was 856 ms.

Deferred writes were at first counted in the window of their request. A node's death then showed as errors in the
three fault-free windows before it. They now count in the window of their response.

## Lag and importers

Lag is measured by polling reads, not through the change feed, because "readable" is the promise and the feed has its
own delay. The first read adapts to just before the usual arrival, which keeps the extra load small.

The importer merges a key's changes for one second. On Zipf keys an immediate import often fails its CAS against the
next write. The `import-echo` scenario uses no delay.

## The audit's 698 missing records

With a backlog budget of 1 MiB, the audit reported 698 writes that were neither in the other site's feed nor in its
conflict log. Both feeds had no gap. Each write was a put, and the other site held a lower version until a later write of
the same origin arrived, so none would have lost: the check did not know rule 9. It had also never judged a key's first
write, which hid 396 more of the same kind. The corrected check passes that history, and reports all 2,221 losers with
discarded bodies when their records are removed from it.

Another run found imports labelled `put`. They came from the feed's scan, which cannot tell an import from a write, and
now marks its lines `coalesced`. The same code had a worse fault: an import during a scan made the scan skip the document,
so a client that selected `kinds=put` never saw the write before it.
