# Release 0.3.0 beside the measured limit and two peers

Each comparison alternated three times on one otherwise idle 32-core machine: 2 x 3 processes on 12 CPUs, one shared disk, 1 KB documents, about a million uniform keys, no TLS. Rates sum both sites, and CPU covers all six copies. Ranges cover all three runs. The machines differed between the comparisons, so compare only within a table.

## The limit

The prototype in `experiments/write-path-limit/` is 2,600 lines of Java that do the main job's steady-state work with real sockets and syncs: index, versions, compression, majority commit, a 40 ms link, conflict resolution, log cleaning and two imports per write. It has no elections, locks, feed, admission or cold reads, so it is a limit and not a product. Its runs ended with six equal digests.

| With about two imports per write | Prototype | 0.3.0, 64 partitions, standard mix |
|---|--:|--:|
| Saturation, writes/s | 421,000-536,000, bound by the disk | 59,000-85,000 |
| CPU µs there | 15.7-18.1 | 139-197 |
| Disk KB per write | 4.8, of which cleaning 1.8 | 8.7-11.3 |
| Packets per write | 0.10 | 0.7-1.2 |
| At 80,000: CPU µs; write p99, ms | 59-61; 3.8-12 | 123-138; 219-684 |
| At 200,000: CPU µs; write p99, ms | 30; 5.4-39 | |
| At 400,000: CPU µs; write p99, ms | 19-21; 11-57 | |

Plain upserts cost 0.3.0 54 to 116 µs in those runs, and 49 to 74 in the two below; the prototype needs 12 to 15 (measured on tmpfs). **So 0.3.0 is about four times the limit for plain writes, and about nine times with importers.** Its WAL syncs took 4 to 31 ms at saturation, so its disk traffic limits it too.

The [earlier computed limit](performance-0.1.md) of 34 µs for a plain write was over twice too high. The prototype's README has each idea's own gain. Its estimate for a complete product on that design is 22 µs with cached keys, and 30 to 35 with cold ones.

## Peers

Upserts. Only Twinsite had a link delay. Kafka keeps no index and resolves no conflict, and Valkey has one site.

| | In flight per site | Writes/s | CPU µs | p99, ms |
|---|--:|--:|--:|--:|
| Twinsite 0.3.0, 1,024 partitions | 2,048 | 176,000-234,000 | 49-65 | 64-99 |
| Kafka 4.4 and a mirror, a sync per batch | 2,048 | 74,000-85,000 | 49-54 | 80-87 |
| The same | 32,768 | 332,000-371,000 | 17-18 | 333-427 |
| The same without syncs | 8,192 | 464,000-476,000 | 16-17 | 35-37 |
| Valkey 9.1, `appendfsync always`, three copies | 8,192 | 94,000-102,000 | 55-60 | 1,523-2,267 |

On another machine, where Twinsite saturated at 103,000 to 125,000:

| At 40,000 writes/s | CPU µs | Write p99, ms | Lag p99, ms |
|---|--:|--:|--:|
| Twinsite 0.3.0 | 211-217 | 5.7-8.0 | 49-52 |
| Kafka, a sync per batch | 84-87 | 68-90 | 114-151 |
