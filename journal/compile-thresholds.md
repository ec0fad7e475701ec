# When the optimizing compiler runs

## Problem

After a warm-up of 45 s under load, the JIT compilers still took 7 to 16 µs per write, an eighth of all CPU time. A node's C2 compiles 3,100 to 3,600
methods into 6 MB in 40 to 60 s of CPU time. We suspected deoptimization loops or a few huge methods. The compilation log shows neither:

- No method is compiled more than eight times, and the ten largest are a tenth of the code.
- A chain of small callers is compiled once per link. Six methods from `submitBatch` to `trySubmit` each became 50 to 60 KB.
- C2 is not backlogged after the first 30 s of load. Its work arrives as the methods that run once per tick or per flush reach 5,000 calls, and each inlines
  much of the hot path again.

## Options

Each node of one cluster ran another option, at 50,000 writes/s on a busy machine, so all had the same load and noise. Nodes differ by about 2% without any option.
Figures are µs per write as if all nodes were alike, 45 to 65 s into the load and again a minute later. One run.

| Option | C2 | Shards | Bytes allocated | Machine code, MB |
|---|--:|--:|--:|--:|
| Defaults | 15.3, 12.7 | 77, 83 | 2,600 | 6.7 |
| `InlineSmallCode=1000` | 6.6, 11.6 | 80, 84 | 2,870 | 5.7 |
| `FreqInlineSize=120` | 8.8, 7.4 | 79, 85 | 2,790 | 5.1 |
| Both | 7.5, 5.7 | 81, 87 | 2,780 | 4.2 |
| 500 and 70 | 5.5, 4.1 | 83, 90 | 3,090 | 3.1 |
| `MaxInlineLevel=6` | 10.7, 10.4 | 85, 90 | 2,790 | 6.0 |

Less inlining makes the compiled code slower for good, so it was dropped again. These gained nothing that one run can show: no loop unrolling, unswitching or
range check elimination; the parallel collector, for its cheaper write barrier; and C2 at its full weight for 60 s instead of 20.

A greedy search over the inlining trees of one log found 45 methods whose exclusion from inlining would save a third of the parsed bytecodes, none more than 3%.
A list that long would decay with every rename, so it was not built.

## Higher thresholds

`Tier4InvocationThreshold=40000`, `Tier4MinInvocationThreshold=8000`, `Tier4CompileThreshold=150000` and `Tier4BackEdgeThreshold=400000` are about ten times the JVM's.
One site had them, at 80,000 and then 40,000 writes/s. One run:

| | Defaults | Higher thresholds |
|---|--:|--:|
| 45 to 60 s into the first load: C2; shards; all, µs per write | 6.4; 44.3; 64.6 | 4.2; 45.5; 64.9 |
| 15 to 30 s into the second | 16.2; 84.0; 123.2 | 3.2; 85.6; 111.5 |
| C2 compilations per node | 3,460 to 3,630 | 2,150 to 2,180 |
| Deoptimizations per node | 760 to 880 | 450 to 470 |

That 9% would have brought the cost at 40,000 writes/s to about half of 0.3.0's. But it is deferred work, not saved work, and a lightly loaded node pays for it. Three
clusters ran side by side on a busy machine, each 30 s after its first load began, and one client took turns between them. Medians of one run, in µs:

| | 0.3.0 | Defaults | Higher thresholds |
|---|--:|--:|--:|
| A write every 50 ms | 1,610 | 1,710 | 2,700 |
| Consecutive writes | 830 | 1,230 | 1,820 |
| Consecutive gets | 130 | 132 | 274 |

## Decision

The JVM's defaults stay. No option lowered the compilers' share without slowing either a young node or an old one. That share is warm-up: the 40 to 60 s of a node are
the same whether it then runs for two minutes or for a month.
