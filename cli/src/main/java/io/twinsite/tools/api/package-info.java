/** A blocking client of the HTTP API that fails over between nodes. */
package io.twinsite.tools.api;
