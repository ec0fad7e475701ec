/** The load generator and history checker behind {@code twinsite bench}. Start at {@link io.twinsite.bench.BenchSession}. */
package io.twinsite.bench;
