# Compressing a body once

## Problem

One client write puts its body into six write-ahead logs and six engines, and sends it four times inside the sites and
once across the link. At 62,500 copies per second, a node would send 69 MB/s of raw 1 KB bodies to its followers.

zstd shrinks such a document alone to 439 bytes in 9.9 µs. A trained dictionary is both smaller and faster, but it becomes
state that every reader must have.

## Parameters

`experiments/body-compression/DictionaryCost.java`, on 99,000 documents of the standard workload (1,002 bytes on average),
with zstd-jni 1.6.0 on a loaded 32-core machine. Times varied by about 1.5 µs between runs. The last column is a check on
real JSON: 73 npm `package.json` files of 1,185 bytes, after training on 72 others.

| Dictionary | Level | Minimum match | Bytes | Compress | Decompress | Bytes, real JSON |
|--:|--:|--:|--:|--:|--:|--:|
| 8 KiB | -3 | default | 417 | 3.5 µs | 1.0 µs | 432 |
| 8 KiB | 1 | default | 254 | 5.2 µs | 1.9 µs | 331 |
| 8 KiB | 3 | default | 259 | 6.6 µs | 1.9 µs | 306 |
| 2 KiB | 1 | 6 | 237 | 3.2 µs | 1.2 µs | 379 |
| 8 KiB | 1 | 6 | 249 | 5.0 µs | 1.8 µs | 331 |
| 32 KiB | 1 | 6 | 255 | 5.1 µs | 1.8 µs | 296 |

Chosen: level 1 with a minimum match of 6, and later [smaller hash tables](data-path.md#step-5). The stored form adds 10 bytes for the dictionary's ID and the length.

Wrong guess: that a larger dictionary is always better. It is for varied JSON, but regular documents do better with a
small one. The trainer therefore builds one of 2 KiB and one of 16 KiB, and picks by held-out samples.

Bodies above 128 KiB stay raw, because 20 MiB would occupy a shard's thread for about 100 ms. The link compresses them.

## Its own gain

Commit 34806c8 against its parent, alternately, as 2 x 3 processes on RocksDB:
`bench --mix upsert --rate 5000 --keys 20000 --warmup 15s --duration 20s`. Disk writes are for all nodes and the whole run.

| Run | Load average | Disk writes | Link bytes per write | CPU per write | Write p99 |
|---|--:|--:|--:|--:|--:|
| Raw 1 | 99 | 6.9 GB | 283 | 279 µs | 262 ms |
| Compressed 1 | 461 | | | | timed out |
| Raw 2 | 150 | 6.9 GB | 281 | 293 µs | 287 ms |
| Compressed 2 | 142 | 3.2 GB | 365 | 322 µs | 5,177 ms |
| Raw 3 | 98 | 7.1 GB | 291 | 337 µs | 61 ms |
| Compressed 3 | 80 | 3.2 GB | 288 | 385 µs | 63 ms |

Disk writes fall by a factor of 2.2. The link gains nothing, because it already compressed whole batches. The expected CPU
gain did not show: both completed runs used 10-14% more than the raw run before them. The machine was too overloaded to
tell whether that is real, and at this rate wake-ups dominate. The effect at saturation was not measured by itself.

## Distributing dictionaries

Each node samples 1 MiB of bodies every five minutes and trains off its shard threads. It changes dictionary only for a
gain of 10%, and after a restart it adopts a stored one. All its leaders compress with that one dictionary. A leader first
stores it in the partition and appends it to the stream, so snapshots and the other site get it by the usual paths.

| Option for a restored or wiped site | Result |
|---|---|
| Send all dictionaries at the start of the merge | Rejected. The backlog arrives before the merge, so the site would hold unreadable bodies, for good if its peer then failed. |
| The target lists its dictionaries in the handshake | Chosen. The source streams the missing ones again, and decompresses the bodies ahead of them. |

Dictionaries contain fragments of the sampled bodies, so unused ones are [removed](dictionary-secrets.md).

## A failure that only real processes showed

All unit tests passed, and the first cluster lost three nodes within a minute; the second logged "Dictionary is corrupted".
On Java 22 and later, zstd-jni 1.6.0 binds through the foreign function API, and RocksDB's library exports 290 `ZSTD_`
symbols of its own. With RocksDB loaded, a small round-trip program crashed or failed in four of six runs; with the JNI
release 1.5.7 it passed all six. The build pins 1.5.7.
