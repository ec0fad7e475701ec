/** Reaches the product as its users do: through the command line, the official SDK and HTTP. */
package io.twinsite.audit.client;
