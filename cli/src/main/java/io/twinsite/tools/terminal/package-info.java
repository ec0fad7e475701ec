/** Parses command lines and formats text for terminals: tables, quantities, progress bars and escaped user data. */
package io.twinsite.tools.terminal;
