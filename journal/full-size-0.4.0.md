# Where the time goes at full size, on the way to 0.4.0

**Questions, written before the run.** The data path, the store, the transfers and the admission have all been replaced since [0.3.0's run](full-size-0.3.0.md).

1. Do 2 x 48 nodes with 400 million documents carry 300,000 and 600,000 writes/s per site without a failed request, and how far is their latency from the floor?
2. Where do they saturate, and so how few nodes could carry 300,000?
3. At 300,000, do clients notice a node that is away for 3 minutes, a rack that returns, or the replay of 10 million mutations?

One 32-core machine has neither the cores for these rates nor 96 nodes' packets, peers and stragglers, and a 2 x 3 slice has no spare leaders or racks.
The cluster has the size and the method of 0.3.0's run, so that the tables can be compared.

A 2 x 3 slice with the same documents and rate per node runs first. It shows whether 25 million documents and their log fit a node's 24 GB disk, and how a
node with that much data returns after 3 minutes and from an empty disk. One machine cannot hold those six copies.
