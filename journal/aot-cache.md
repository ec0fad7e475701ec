# The AOT cache

## Problem

A restarted node runs interpreted code at first. JDK 25 can store loaded classes and method profiles, but no compiled
methods, in a cache that is valid only for one JDK build and one set of JAR files.

## Where it is built

| Option | Result |
|---|---|
| In the build | The tarball contains no JDK, and every build would take a minute longer |
| By recording a production node | The profile is written at a normal exit, so a node that crashes has none |
| **On each host, from a temporary cluster** | Six nodes run in one JVM under `bench` for a minute. The cache is about 70 MB |

The launcher waits five minutes, so that the build does not compete with the node's own warm-up and short-lived nodes
never start one.

## Gain

Six nodes with one shard and TLS on a busy 32-core machine. One site had the cache, and the sites swapped in each of four
runs. The figures are CPU-seconds of a node's shard thread, with and without the cache, from the start of
`bench --rate 10000`; the load began later in the last two runs.

| Period | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| 14 s from the node's start, idle | 0.8 / 1.1 | 0.9 / 1.3 | 0.9 / 1.3 | 1.0 / 1.4 |
| 0-9 s | 3.6 / 4.1 | 1.6 / 2.2 | 0.5 / 0.8 | 0.4 / 0.7 |
| 9-17 s | 4.9 / 4.8 | 3.5 / 3.5 | 1.9 / 2.2 | 1.9 / 2.1 |
| 17-26 s | 5.2 / 5.1 | 3.4 / 3.3 | 4.6 / 4.5 | 2.7 / 2.7 |

The cache saves 10-27% in the first seconds under load, and nothing later. That is less than the 40% of a first trial.
The optimizing compiler starts earlier, so the whole process uses more CPU in those seconds.
Latency was not measured. At `--rate 3000`, a cache from 20 s of training saved 11-15% in the first 14 s.

## What went wrong

The JVM does not test a cache's checksum by default, and a cache with overwritten blocks crashed it at the start.
`-XX:+VerifySharedSpaces` makes it start without the cache instead, and the next build replaces the file.

## Why it was removed

Once leaderships [returned as fast as a node could serve them](leaders-follow-capacity.md), the cache made no consistent difference.
These are that entry's runs of 9c7305d2. Each restarted `east-2` without the cache, and then `west-2` with it.

| After the restart, three runs | Without | With |
|---|---|---|
| Failed requests | 0 / 0 / 0 | 0 / 0 / 0 |
| Write p99, as a multiple of normal | 2.1 / 1.8 / 3.8 | 1.3 / 4.8 / 1.8 |
| The worst second's p99, ms | 329 / 626 / 151 | 43 / 434 / 59 |
| Seconds until it led 90% of its share | over 29 / 26.5 / 19.5 | 27.5 / over 29 / 27.5 |

The cache probably has one benefit. Without it, the second of the first leaderships had a p99 of 284 and 626 ms in two runs, which
suggests that classes were being loaded. That did not justify a six-node cluster and 2 GiB on every production host, or the
same at every installation. The code is in [experiments/aot-cache](../experiments/aot-cache).
