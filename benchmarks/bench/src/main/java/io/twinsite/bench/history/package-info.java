/** Records what clients sent and received, in temporary files that are read back one key at a time. */
package io.twinsite.bench.history;
