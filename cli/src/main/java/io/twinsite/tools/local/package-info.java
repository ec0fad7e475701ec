/**
 * Runs both sites and the link emulator as processes on this machine, and injects faults into them.
 *
 * <p>All state is in the cluster's directory, so any process can control a cluster that another one started. Requires
 * Linux.
 */
package io.twinsite.tools.local;
