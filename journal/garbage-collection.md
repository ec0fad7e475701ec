# Choosing a collector

## Problem

The parallel collector promoted about 3 MiB per young collection and frees its old generation only in a full collection. Each node
therefore stopped for 230 to 500 ms about hourly, which is near the election timeout.

## Options

| Option | Production profile | Default profile, three alternating runs |
|---|---|---|
| Parallel | Write p99 119 ms with Zipf keys and 138 with uniform ones. Promotes 2 to 5 MiB per collection | Saturation 161,000 / 159,000 / 191,000. Worst p99 at 80,000: 11.6 / 16.9 / 8.9 ms |
| Parallel with a tenuring threshold of 15 | Still promotes about 2 MiB, so it only postpones the full collection. We expected nearly none | |
| Generational Shenandoah | Pauses of 1.3 to 4.5 ms, but p99 391 and 659 ms, and 2,260 failed requests | |
| **G1** | p99 108 and 174 ms | 153,000 / 188,000 / 190,000. 11.8 / 11.6 / 10.6 ms |

The production figures are one run each. G1 costs nothing that these runs can show, and frees the old generation in mixed collections.

## Ninety minutes

Six nodes took 10,000 uniform writes/s per site on 16.8 million documents, before the index held version state. None had a full
collection. Three completed concurrent cycles, with 47 mixed pauses of at most 103 ms. The 1,560 young pauses averaged 21 to 37 ms
per node and took at most 175 ms. Those three nodes' memory also fell by 1 to 2 GB, presumably because G1 shrank the pre-touched heap,
which `MaxHeapFreeRatio=100` now forbids. The run's history was not checked.
