# Syncs and packets per write on 2 x 12 machines

**Question, written before the run.** At one rate on 2 x 12 nodes, does this release need half of 0.3.0's WAL syncs and packets per write? On one machine, 24 nodes share a disk,
which caps 0.3.0's sync rate and so hides the difference. Only separate machines have separate disks. The run uses the customer's rate per node, and alternates the builds three times.
