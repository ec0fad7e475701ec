/** The binary format in which backups and exports read a partition's documents. */
package io.twinsite.protocol.scan;
