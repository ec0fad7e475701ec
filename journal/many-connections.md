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

## The limit

It is now one connection per 64 KiB of heap. Each connection's private buffer allowance fell from 64 to 16 KiB, so that the allowances together stay within a quarter of the heap. 40,000 real connections were not tried, because the test machine allows 20,000 descriptors per process.
