/**
 * Runs both sites' production shards on simulated clocks, networks and disks. A seed determines a whole run.
 *
 * <p>Start at {@link io.twinsite.simulation.Simulation}. The module is a test tool, and no part of a release.
 */
package io.twinsite.simulation;
