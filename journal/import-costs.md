# The cost of imports and of the change feed

With uniform keys, each client write causes one import and one feed line at each site. They allocated about 10 KB per
write, mostly to decode and rebuild data that did not change.

## Results

`benchmarks/write-costs/write_costs.py local --keys 150000 --duration 15`, 64 partitions, one run each. Figures are KB
allocated per client write, over all six nodes.

| Change | Before | After |
|---|--:|--:|
| Splice attribute bytes; validate typical JSON without a parser; no splitting of a plain path; no UTF-8 decoder | 35.9 | 30.4 |
| An import reads no content record | 30.4 | 28.7 |
| Feed lines without objects or strings (virtual threads only) | 3.3 | 2.4 |
| All of the above, in two simultaneous runs | 34.3 | 26.0 |
| Poll only changed partitions (1,024 partitions, simultaneous runs) | 34.2 | 32.8 |

Allocation depends on the batch size: one build gave 26.0 and 29.3 KB at 1.2 and 3.9 shard wake-ups per write. Compare
only runs that share the machine. The machine was overloaded, so CPU time per import was not measured. Disk bytes follow
the batch size too (10.8 and 11.1 KB in the fourth row, 12.5 in the first two); no stored format changed.

## Decisions

- **The parser remains the authority on JSON.** `SimpleJson` accepts only a subset, and everything else goes to Jackson,
  so no rejection changed. A differential test checks the subset.
- **Splicing is quadratic,** and a restore may send thousands of edits. `MutableAttributes` switches to a map after four.
- **The attribute limit counts user attributes,** which are in the content record. The index holds that record's size,
  so an import reads the record's head only if the sum could exceed 64 KiB. It reads the content of a document with an
  uncommitted change.
- **An import no longer finds a damaged body;** reads and the scrub do. An import of a document that is known to be lost
  still fails.
- **A partition's published change sequence is only a hint.** The feed polls every partition each 200 ms, so a stale hint
  delays a change no longer than an idle feed does. The hint saves nothing once most partitions change in each 25 ms.

## Not done

- `ChangeRing` still creates five objects per change, about 0.55 KB per write. Half are imports, which the importer's
  `kinds` parameter discards.
- KV decoding and responses keep the request body (1.1 KB) and about 2 KB of objects, none above 250 bytes per write.
- Imports still log and store the whole metadata record.

## Wrong guess

The feed did not explain the 3.3 KB of the virtual threads. Most of the remainder is the WAL scrub's buffers and the
benchmark's own `/metrics` scrapes, of about 19 MB each: the `BufferedWriter` of the Prometheus library grows by one
write at a time.
