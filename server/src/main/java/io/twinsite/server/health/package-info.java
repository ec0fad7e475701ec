/** Runs the node's {@link io.twinsite.shard.health.HealthMonitor} on real threads and disks. */
package io.twinsite.server.health;
