/** The results of a run, which are also its JSON output, and the service level that they are compared with. */
package io.twinsite.bench.report;
