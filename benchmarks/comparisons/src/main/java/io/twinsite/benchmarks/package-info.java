/** Sends the keys and documents of {@code twinsite bench --mix upsert} through other systems' client libraries. */
package io.twinsite.benchmarks;
