# Thousands of client connections

## Problem

Real applications are thousands of SDK instances, each with two connections to every node. Release 0.3.0 admitted 8,192 connections per node, so about 4,096 instances per site, and did work per connection on the shard threads at three occasions.

| Occasion | What 0.3.0 did |
|---|---|
| Any change of the map | Redirected each connection's next request with the whole map, 9.7 kB at 48 nodes, although its partition had not moved. Every changed leader also visited every connection |
| A poll, every 2.5 s | Sent the whole map |
| A burst of new TLS connections | Computed every handshake before the next client request |

## Redirects

The [redirect](client-protocol.md#re-routing-after-a-failure) exists for one case: the Java SDK asks a silent node for the map. A node that hands over takes a lease, so the directory already tells the two apart, and only the loss of a last partition without a lease now causes redirects. Over one graceful restart under load, a connection that read an unmoved partition got no redirect.

Pushes are paced per event loop, at 16 connections per millisecond. That figure is an estimate, from about 10 µs per push.

## Handshakes

One node with one shard receives 3,000 ClientHellos at once, while an established client reads. The figure is the shard thread's CPU time during one read, in three consecutive bursts. The kernel counts it in steps of up to 4 ms.

| Design | p99, ms | Reads served during a burst |
|---|--:|--:|
| No burst | 2 to 5 | |
| The signatures on a thread pool | 88 / 51 / 51 | 47 / 49 / 36 |
| The same, and the port accepts more only after the loop's next poll and the pool's queue | 23 / 4.7 / 4.3 | 288 / 423 / 408 |

Wrong guess: moving the signatures would suffice. A connection still costs the shard about 130 µs, and the limit of 32 registrations in flight did not bound a turn: each registration let the next one into Netty's task queue, which the loop empties before it polls again.

Waiting for the pool also keeps the excess in the kernel's queue, where the handshake's 10 s timeout has not started. The first burst is slower because its code is not compiled.

## CPU per request

2 x 3 nodes of two shards take 1 KB upserts, 1,000 in flight per site: pipelined over 12 KV connections, or one at a time over 2,000 KV
or HTTP connections. HTTP requests go to a random node, so two thirds are forwarded. The figures are µs of the nodes' CPU per write,
from runs of 4 or 5 s on a machine that other jobs kept busy. Each row also has the other changes of its day, so compare within a row.

| Design | Pipelined KV | Separate KV | HTTP |
|---|--:|--:|--:|
| A virtual thread per HTTP request, and an RPC with a thread and a packet per forwarded one | 44.5 | 67.9 | 275 |
| HTTP on its event loop, forwarded between shards in batches of Smile; KV with one read buffer and one flush task per loop | 37.4 / 39.3 | 58.1 / 52.1 | 85.4 / 88.8 |
| Puts and gets in a binary form, forwarded once per flush interval, and a write's result without the JSON mapper | 34.0 | 46.0 / 51.7 | 70.3 / 63.0 |

With the last design, three alternating rounds gave 1.28 to 1.40 for separate over pipelined KV, and 1.32 to 1.47 for HTTP over separate KV.
Both had to stay within 1.5. The remainder of the first is one `recv` and one `send` per request, about 10 µs on loopback, so that ratio
rises whenever the pipelined cost falls.

**Release 0.4.0 misses the first ratio.** At a load average of about 100, three rounds gave 1.55 / 1.68 / 1.88: 48 / 54 / 56 µs against 31 / 32 / 30. A later profiled round gave 1.47, and 0.3.0 took
73 / 69 / 65 against 46 / 38 / 40 in another run. Of that round's 15.5 µs of difference, 5 were the responses' `send` and 3 `recv` and `epoll_wait`, nearly all in the kernel. The rest was spread
over all stages, whose batches are smaller at the lower rate. Sharing the read buffer and the flush task per loop, and pacing the flushes, had left one system call per request and direction. Only
a transport that submits several sockets' operations at once, such as io_uring, has fewer; it was not built. HTTP over separate KV was 1.34 / 1.45 / 1.40.

HTTP's 29 µs beyond KV in the second row, from the profile:

| Stage | µs |
|---|--:|
| Smile | 5.4 |
| Sending the forwarded frames; their reads, polls and wake-ups | 3.3; 4.0 |
| Netty's codec, routing, authentication and the response's JSON | 10.7 |
| The gateways | 1.6 |
| The shards and the WAL, whose batches are smaller at the lower rate | 5.3 |

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Which thread owns HTTP connections | Its own | On the shards, a 20 MiB response or a feed's encoding would delay commits, and a stalled shard would stop `/ready` |
| Which connection forwards | The shard's, whose thread polls anyway | The RPC connection adds two hand-offs per direction, and carries the health probes |
| Responses | Frames of their own, matched by ID | One RPC per batch would make all its requests wait for one lock |
| Retries and large bodies | The blocking gateway repeats an attempt that had no effect | A second retry loop on the event loop |

A connection repeats its `Authorization` header, so the last valid one is compared in constant time instead of hashed, while its user
is unchanged. A get reads only the content record, as over KV.

## The limit

It is now one connection per 64 KiB of heap. Each connection's private buffer allowance fell from 64 to 16 KiB, so that the allowances together stay within a quarter of the heap. 40,000 real connections were not tried, because the test machine allows 20,000 descriptors per process.
