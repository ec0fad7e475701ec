/**
 * Defines the {@code twinsite} command line.
 *
 * <p>Results go to standard output and diagnostics to standard error. The exit status is 0 for success, 1 for a failure
 * and 2 for a usage error.
 */
package io.twinsite.tools.cli;
