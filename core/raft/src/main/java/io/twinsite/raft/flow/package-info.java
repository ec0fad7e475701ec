/** Flow control: the windows, budgets and queues that the groups of a shard share. Safety depends on none of them. */
package io.twinsite.raft.flow;
