/** Prepares a data directory of an earlier release, before the node opens its files. */
package io.twinsite.server.migration;
