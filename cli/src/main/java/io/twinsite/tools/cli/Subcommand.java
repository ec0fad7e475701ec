package io.twinsite.tools.cli;

import java.util.concurrent.Callable;

/** A command that another module adds through {@link java.util.ServiceLoader}. It returns the exit status. */
public interface Subcommand extends Callable<Integer> {}
