# The demo failed on starved CPUs

- **Symptom.** On four oversubscribed CPUs, `demo` took 6 min 49 s and ended in `FAILED` with 42 `unconfirmed_deferred_write` violations, and no hint of the cause. It passed with `--partitions 64 --shards 1 --rate 100`.
- **Cause.** Only the rate followed the CPU count, and that count ignores other programs. Six nodes elected, opened and caught up 1,024 partitions each.
- **Fix.** The demo spins one thread per CPU for 300 ms, and takes the CPU time that they obtain as its CPU count. The partition count, shard count, election timeout and rate follow from it. The load average was rejected as the measure, because it describes the whole machine, not an affinity mask or a quota.
- **The checker is unchanged,** and a violation still exits with 1. If every violation is a missed time limit, and `/proc` shows that the nodes' threads waited for a CPU at least as long as they ran, the last lines say so.

Single runs with `taskset` on 2 CPUs of a 32-CPU machine, without an AOT cache:

| Demo | Load average | Result |
|---|---|---|
| 0.3.0 | 35 to 61 | Passed in 2 min 24 s |
| Sized: 1 CPU, 16 partitions | 147 to 200 | Passed in 2 min 14 s |
| The same, beside six busy loops on those CPUs | 200 at the start | Passed in 6 min 50 s, with 8,723 writes that timed out |

The original failure was not reproduced, so the rows are no comparison.

- **Tests.** `DemoSizingTest`, `DemoVerdictTest`, `CpuWaitMonitorTest`, `NodeSizingTest`.
