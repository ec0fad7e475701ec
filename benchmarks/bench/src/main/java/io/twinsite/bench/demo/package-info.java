/** Narrates the main job on a temporary cluster, with the benchmark's workload and history checker. */
package io.twinsite.bench.demo;
