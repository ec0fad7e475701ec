/** Generates the keys and the documents of a benchmark. Performs no I/O. */
package io.twinsite.bench.workload;
