/** Reads a site's documents, partition by partition. */
package io.twinsite.tools.scan;
