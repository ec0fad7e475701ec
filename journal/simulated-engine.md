# The engine in the simulator

## Problem

The simulator used an in-memory document backend. With every sync of the engine removed and segments reclaimed before all
shards had flushed, every storage test passed. Nothing ran long enough to show that files accumulate.

## Options

| Option | Result |
|---|---|
| An in-memory `java.nio` file system | Rejected: the engine needs mappings, page residency and lost writes |
| Each flush or compaction as one event | Rejected: no crash or write could occur between a write, its sync and the commit |
| Background tasks as state machines | Rejected: a rewrite of production code for the tests' sake |
| A task runs the event loop from inside each sync, read, pause and commit | Chosen: the engine's code keeps its shape. Suspended tasks resume in reverse order, so some interleavings never occur |

RocksDB has its own threads and file access, so an ordered map replaces it. `RocksDurabilityTest` checks the real one: with
`manual_wal_flush`, an unsynced commit never reaches the files, and a copy of them is what a power loss would leave.

## Results

| Mutant | Fails |
|---|---|
| No sync of segment data | 80 of 80 seeds of `PowerLossTest` |
| No sync of the segment directory | 80 of 80 |
| Reclamation after any one shard's flush | 39 of 80 |
| No sync of a RocksDB commit | `RocksDurabilityTest` |

The first version exhausted a 3 GiB heap, because the simulator kept a reference to every ended process and its engine.

## Growth

Sorting leaves a segment with only its live records. Such a file holds no garbage, so compaction never chose it:
`EngineAgingTest` exceeded its file limit on day 9. Segments below a quarter of the full size are now merged, eight at a
time and smallest first. A threshold of one half would bound the files more tightly, but rewrite more data.

## Collection on a full node

A compaction needs space before it frees any, and its sources stay until every shard has flushed. Three faults followed:
the target of 1.5 left a seventh of the data deleted and nothing freed; a copy that met ENOSPC waited on the only thread
that deletes files; and nothing limited the copies while a snapshot retained their sources. A full node now has a target of
1.02, pending copies get a quarter of the usable space, and a copy without space is dropped. One copy per flush would be
simpler, but frees only 3.5 MiB per 10 s at 10% garbage (calculated). The first version exceeded the quarter (209 of 197 kB),
because several rounds ran between two measurements of the free space.

## The backlog

Each minute's compaction of a growing backlog added one blob file, however small. They are now rewritten once there are
more than 32 plus one per 8 MiB, which limits the rewriting to about 8 MiB per added file.
