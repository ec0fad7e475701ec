/** The {@code bench} and {@code demo} commands. */
package io.twinsite.bench.command;
