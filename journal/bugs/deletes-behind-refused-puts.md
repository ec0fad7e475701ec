# Deletes at the source do not free a full target

**Found by** runs on real processes with tmpfs volumes.

**Symptom.** West wrote 800 MiB, which filled east, and deleted everything. East kept 2,321 documents and refused puts for the remaining 150 s of the run.
The same deletes at east freed it within 10 s.

**Cause.** A partition's stream is ordered, and a full target refuses the puts at its head. The deletes are behind them.

**Open.** No fix was built. Both options were rejected by reasoning:

| Option | Problem |
|---|---|
| Take the stream into the reserve | Helps only if the refused puts fit. Otherwise the site ends below half its reserve, where more stops |
| Admit messages that hold only deletes and elided puts | Helps only if every refused put was deleted within its range. Deletes of older documents stay behind the new puts |

**Tests.** `FullTargetTest.resumesAfterDeletesAtSource` is expected to fail. `resumesAfterDeletesAtTarget` is its control.
