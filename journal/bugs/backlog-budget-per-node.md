# Bodies discarded below the backlog budget

**Found by** an independent test of the cross-site logic. With a budget of 100 MiB and four shards, a backlog of 39 MiB to
one key lost about 2,800 of 4,000 losers' bodies, and `status` had no alert.

**Cause.** Each shard got an equal part of the budget and discarded above it. The documented limit and the alert use the
node's sum.

**Fix.** The shards add their sizes to one counter, once per second, and compare that sum with the whole budget. It costs
one atomic addition per shard and second.

**Tests.** `BacklogBudgetTest` and `ShardSettingsFactoryTest`.
