# Do the scenarios catch the customer's three failures?

A scenario that passes proves little unless it fails on the behaviour that it guards against. Switches in the product
would leave that behaviour reachable, so each naive version is a patch in `experiments/naive-replication`, applied to a
temporary copy of the source.

## Naive versions

2 x 3 nodes, 32 partitions, `--scale 0.02`, 1,000 writes/s per site, one run each. The unpatched product had no
violation at the same size.

| Naive behaviour | Scenario | Acknowledged writes | Reported |
|---|---|--:|---|
| The lock sentinel counts as a newer version | `locks` | 45,651 | 3,556 dropped writes, 3,127 missing conflict records, 1,955 late writes, 958 reports of differing sites, on 1,000 locked keys |
| The source's version becomes the CAS | `import-echo` | 23,265 | The CAS decreased 28 times. Nothing else is wrong, so `verify` alone would pass |
| Imports are streamed | `import-echo` | 22,995 | 2,121,565 mutations sent for the load's 18,795 writes, still flowing after 60 s; 909,674 conflict records |
| Replay without comparing | `replay` | 261,380 | None of 8,651 losers recorded; 1,703 documents with a wrong body |

## What the scenarios found in the product

The machine was shared and overloaded throughout, which exposed starvation and inflated every time below.

| Finding | Before | After the fix |
|---|---|---|
| The send windows filled with whole bodies during a stall, so elision started late (`outage --scale 0.02`) | 62.7 s to converge; 28,555 of 87,963 writes elided | 8.2 s at full size |
| A lock's queue drained too slowly when turns and commits were slow (`lock-queue`) | 13.1 s, load average 74 | 5.4 s, load average 35 |
| Raft groups that waited for a peer's window were not resumed in order (`overload`) | Lag of 9.6 s in a 10 s run, 32 partitions | Still 36 s at 1,024 partitions, with a backlog of only 7 s of writes |
| A replay saturated the target until its two live nodes declared each other unreachable (`replay`, two runs) | 24,444 and 12,370 local requests failed; replay in 100 s and 54 s | Catch-up is now paced: at 40% of the size, the longest local write took 1.1 s |

## Full size on an overloaded machine

One run each, with 1,024 partitions. All processes shared 32 vCPUs with other work, at a load average of 26 to 70. No run
violated P1, P2, P3 or the convergence check.

| Scenario | Commit | Losers predicted / recorded | Result |
|---|---|--:|---|
| `locks --duration 40s` | `80d2998` | 97,978 / 98,378 | Delay after lock p99 422 ms, maximum 856 ms; 0.99 metadata reads and 287 link bytes per write. **Service level missed:** write p99 28-85 ms |
| `lock-queue` | `80d2998` | 172,321 / 172,321 | Drained in 5.4 s; other keys' write p99 rose to 741 ms |
| `import-echo --rate 10000 --duration 30s` | `8d8b72d` | 2,362 / 2,362 | 673,715 writes, 716,978 imports, 673,715 transmissions; quiet after 0.8 s |
| `ties` | `80d2998` | 12,008 / 12,008 | 3,000 ties |
| `clock-steps --duration 40s` | `80d2998` | 1,593 / 1,621 | 651,046 writes, 87 indeterminate |
| `tombstones` | `80d2998` | 50,000 / 50,000 | All purged 3.3 s after healing |
| `replay --body-size 500B` | `07e1995` | 431,033 / 431,563 | Replayed in 54 s; peak heap 1.8 of 3 GiB. **Failed:** 2% of local requests timed out or were refused |
| `outage` | `eafcf1c` | 160,498 / 160,498 | Converged in 8.2 s, with every loser's body after 8.5 s |
| `disk-budget` | `80d2998` | 43,325 / 43,331 | 1,079,281 writes, 912,872 bodies discarded, none refused; 1,501 indeterminate |
| `overload --duration 30s` | `80d2998` | 46,027 / 46,031 | 115,825 of 269,820 writes/s acknowledged; peak heap 1.3 GiB; drained in 0.3 s. Lag reached 36 s during the overload |
| `faults --duration 120s`, TLS | `80d2998` | 16,933 / 17,653 | **Failed:** requests to some partitions timed out for 20 s after a fault, and 92 deferred writes missed P4 |

All of them [passed later](scenario-runs.md#results-at-full-size) with 12 vCPUs reserved for the nodes. Both the
machine and the code had changed, so those runs do not show that the failures are gone from a starved machine.

## Faults on a starved machine

`bench --faults` passed with 32 partitions at a load average of 42; the longest write took 2.4 s. With 1,024
partitions, TLS and seed 1306782683, it kept P1, P2, P3 and P5 in all three runs and missed P4 in all three:

| Commit | Load average | Late deferred writes | Longest delay | Note |
|---|--:|--:|--:|---|
| `80d2998` | 37-74 | 92 | 27 s | |
| `80d2998` | up to 185 | 691 | 81 s | `election_timeout=3s`. Says nothing about that setting: the whole machine stalled on memory for about 40 s |
| `4a57f9a` | 100-145 | 6 | 11 s | |

The suspected cause is that hundreds of simultaneous elections delay the heartbeats enough to start more of them. These
runs did not confirm it.

At `0eb26d9`, with 12 vCPUs reserved for the nodes, the same seed passed, and the longest delay was 1.9 s. That run has
both more CPU and a [lock clock that loses less time](locks.md), so it does not show which of them mattered.
