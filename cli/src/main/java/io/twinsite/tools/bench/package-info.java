/** The load generator and history checker behind {@code twinsite bench}. Start at {@link io.twinsite.tools.bench.BenchSession}. */
package io.twinsite.tools.bench;
