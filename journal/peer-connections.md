# Packets and TLS between nodes

## Problem

At 14% of saturation the machines were over 70% busy. On the production profile, the virtual machines' network took about 0.8
of a node's four cores, and the JDK's TLS caused a quarter of all allocation, because it copies each record through the heap.

## Changes

| Change | Effect | Decision |
|---|---|---|
| Two shards share one connection, which the lower node dials | Half the sockets | Kept. Earlier releases read on the connections that they dial, so no version is needed |
| Two shards on four cores instead of four | With the row above, at 14,000 uniform writes/s per site: 1.57 to 1.01 packets per write | Kept: [shard-count.md](shard-count.md) |
| BoringSSL through Netty | 25.4 to 22.7 KB allocated per write; TLS left the allocation profile | Kept |
| [Version state in the index](index-version-state.md) | 3.7 to 1.7 context switches per write, because each disk read woke a thread | Kept |
| Frames shared between shards | Not built: it needs a handoff between threads for each frame, to save at most half the frames of two shards | |
| Responses batched per connection | Already done: one write per connection and turn | |

Each figure is one run. Packets per write follow the batch size, and so the load and the speed of the machines: the same build
without shared connections sent 0.82 in a run with twice the floor's latency. Two alternating pairs on hot keys at 10,000 writes/s per
site sent 2.34 and 2.24 with shared connections, and 2.13 and 1.99 without, on hosts that were slower then. **So sharing showed no gain in
packets.** It is kept for the sockets.

## The importer hid part of the load

The stand-in importer allowed 1,024 imports in flight. At 30 ms each, that is below the 37,500 a second that it receives, so it fell
out of the feed's ring and started cold scans. That looked like a server fault: 4.4 foreground reads per write. With 8,192 it keeps
up, and all releases are compared with that client.
