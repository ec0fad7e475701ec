/** Partition scans with bodies, for backups and exports. */
package io.twinsite.server.scan;
