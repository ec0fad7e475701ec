/** Simulates time, machines, processes and the network around the production shards. */
package io.twinsite.simulation.cluster;
