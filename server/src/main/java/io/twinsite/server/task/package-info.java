/** Support for the node's background tasks. */
package io.twinsite.server.task;
