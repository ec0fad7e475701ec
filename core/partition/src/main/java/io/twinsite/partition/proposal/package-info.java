/** Batches a leader's effects into Raft entries, overlays them on the committed state, and holds replies until commit. */
package io.twinsite.partition.proposal;
