/** Turns an inventory of hosts into each node's configuration, credentials and certificates. */
package io.twinsite.tools.deploy;
