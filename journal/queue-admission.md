# Admitting deferred writes by drain time

Queues were limited by count, but a drain's time depends mostly on bytes: about 13 µs per write and 20 ns per byte at d129887.
A shard now sums an estimate over the queues that it leads, and refuses local writes beyond 6 s. A commit also stores only the
last of consecutive writes to one key; that gain was not measured alone.

The Java SDK queued incompressible bodies on 2 x 3 nodes with one shard each, on 8 CPUs that builds shared. Each row is one
run, at a load average of 6 to 12 before and 31 to 34 after.

| Bodies | Before: queued; drain | After: queued; drain |
|---|--:|--:|
| 1 KB, one key | 100,000; 3.3 s | 100,000; 2.4 s |
| 8 KB, two keys | 168,067; 29.3 s | 42,774; 6.2 s |
| 8 KB, all losing to the holder | | 42,774; 7.2 s |
| 100 B, eight keys | | 400,905; 5.2 s |
| 1 MB, one key | | 374; 7.3 s |

The estimate is constant, because a measured rate would not exist before the first long drain. It was not tried on a slow disk
or with several shards draining at once. Replicated writes count toward it but cannot be refused.
