# The smallest cluster for 300,000 writes per second

**Question, written before the run.** How few four-core nodes carry 300,000 writes/s per site through one node's failure and return? The aim is 2 x 12.
[The full size](full-size-0.4.0.md) saturated its clients before its nodes, so it gives only a bound of about 24. One 32-core machine has a third of the cores of 2 x 12 nodes,
and its nodes share one disk. The run starts with 2 x 12, and adds nodes only if that fails.
