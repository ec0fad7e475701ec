/** Writes documents to one site in bulk, and converts them from and to JSON Lines. */
package io.twinsite.tools.load;
