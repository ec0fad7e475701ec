/** Simulates the clients of both sites, and records what they send and receive. */
package io.twinsite.simulation.workload;
