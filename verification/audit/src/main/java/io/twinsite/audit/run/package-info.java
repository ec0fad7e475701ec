/** Applies a workload and faults to a running cluster, and records the history. */
package io.twinsite.audit.run;
