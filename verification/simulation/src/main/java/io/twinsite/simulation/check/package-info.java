/** Checks the promises and Raft's invariants against the clients' operations and the replicas' committed state. */
package io.twinsite.simulation.check;
