# Past verification runs

## Java audit

All runs used `bin/audit SEED 100 --partitions 64 --heap 768MiB --jvm-option=-XX:TieredStopAtLevel=1` on a shared 32-vCPU machine.

| Seed | Commit | Further options | Operations | Applied through a successor | Violations |
|--:|---|---|--:|--:|--:|
| 9801 | 56cf2b7 | `--shards 2 --node-cpus 0-11`, and `--set` with `backlog_disk_budget=1MiB`, `tombstone_retention=2s`, `cache_size=8MiB`, `wal_size=8MiB` and `wal_segment_size=2MiB`; 425 cursors expired | 151,078 | 637 | 0 |
| 9804 | 56cf2b7 | `--shards 1` | 150,553 | 0 | 0 |

## Node.js audit

Each run used 7 vCPUs of a shared machine.

| Arguments of `bin/audit-nodejs` | Commit | Operations | Conflict records | Violations |
|---|---|--:|--:|--:|
| `9802 400 faults` | 56cf2b7 | 298,971 | 35,910 | 0 |
| `9803 1` with the other eleven scenarios | 56cf2b7 | 325,203 | 26,537 | 0 |

## Faults on separate machines

2 x 3 virtual machines at b0db06f, configured by `init` with TLS and an 80 ms round trip. Two clients shared
`twinsite bench --rate 5000 --keys 50000 --locked-keys 2000 --ignore-service-level` while the faults were injected from outside.
A power loss kills the process without closing its connections and drops unsynced writes; it does not tear a 4 KiB block.

| Faults | Duration | Acknowledged writes | Violations |
|---|--:|--:|---|
| Power loss of three nodes in turn, one during a link cut; two-way and one-way partitions within and between sites; a machine destroyed and replaced | 300 s | 3.1 million | None. The longest delay after a lock was 0.8 s |
| Power loss of all of `east`; then of all of `west`, during a link cut | 140 s | 1.4 million | P4: 172 writes |

Neither run violated P1, P2, P3 or P5, and `verify` found the sites identical after each. Every late write was a replicated
one to a document locked at the site that lost power, and was within [P4's bound](../docs/guarantees.md#bounds):

| Site | Without power | Until every partition served again | Late writes | Longest delay |
|---|--:|--:|--:|--:|
| `east` | 15 s | 32 s | 158 | 31.7 s |
| `west` | 2 s | 13 s | 14 | 13.4 s |

Two runs at 17bface, on two-core machines, tested the recycling of segment files. They cut the power of single nodes, of each
site, and twice of all six nodes: 24 restarts, of which 14 found a partly overwritten file. One ran `--rate 10000 --keys 50000
--locked-keys 2000` for 330 s, and the other `--rate 4000 --keys 20000 --locked-keys 500 --zipf 0 --body-size 4000B` for 220 s.
None of their 8.1 million acknowledged writes violated P1, P2, P3 or P5, and `verify` found the sites identical. 580 writes
missed P4, with delays of up to 32 s; a site took 32 to 38 s from its power loss until all its nodes were ready.

[Scaling](../docs/scaling.md) has a rolling upgrade and power loss at a higher rate, and node kills and link cuts on larger clusters.

## Simulator seeds

### Release 0.4.0

| First seed | Seeds | Commit | Failed |
|---|--:|---|---|
| 46000000 | 22,000 | 5550bbd5 | 46007488 and 46014968: [a large entry pauses slowed followers](bugs/large-entry-paused-slow-followers.md). The checker now accepts that |
| 47000000 | 4,000 | 3b275abf | 47003772: [reboots without a majority extend a lock](bugs/lock-extended-by-power-loss.md) |
| 48000000 | 23,000 | 31a85352 | 48012976: [a version is reissued within one clock reading](bugs/versions-reused-after-restore.md). 48014616 and 48018543 have the statuses of `DamagedFirstEntryTest` |
| 49000000 | 21,000 | 3a5325a7 | 49015741 is like 48012976. **Five are undiagnosed,** and in the [known issues](../docs/known-issues.md#without-a-test): 49008108, 49008768, 49004593, 49002428 and 49019708 |

A run with `--newer-disk` found that a forked disk whose log had lost its end rejoined, so that replicas differed (47000468; fixed in bc899280).

### Release 0.3.0 and earlier

These kinds of seed failed, each about once in 5,000 or less:

| Failure | Seeds | Cause |
|---|---|---|
| `a planned handover made a node unready`, or `a leadership moved without a cause` | `OVERLOAD` | A burst deposes a very slow leader. Last seen before the reads of one poll were limited |
| `a partition is busy`, with `DATA_DAMAGED` and `lastIndex=0` | Faults during the first boot | The only log with the first entry is damaged (`DamagedFirstEntryTest`) |

| Command | Commit | Failed |
|---|---|--:|
| `bin/simulate --seed 34000000 --count 100000` | 0134858e | 9. Three repeated a snapshot, and two were errors of a checker and of the workload; those five now pass. Three are of the kinds above. In 34038313, a version was issued twice after a restore |
| `bin/simulate --seed 35000000 --count 9000` | 8abb7cf8 | 1. In 35002856, a large entry delays a handover, as above |
| `bin/simulate --seed 9600000 --count 16 --nodes-per-site 48` | 56cf2b7 | 0 |
