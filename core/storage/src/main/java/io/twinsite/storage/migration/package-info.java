/** Reads the formats of earlier releases, which the engine converts when it opens them. */
package io.twinsite.storage.migration;
