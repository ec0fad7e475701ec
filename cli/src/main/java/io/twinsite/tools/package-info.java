/** Holds the command line and its tools, which reach a cluster only through its public protocols. */
package io.twinsite.tools;
