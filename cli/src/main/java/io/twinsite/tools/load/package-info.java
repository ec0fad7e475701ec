/** Loads documents from JSON Lines into one site through its KV ports. */
package io.twinsite.tools.load;
