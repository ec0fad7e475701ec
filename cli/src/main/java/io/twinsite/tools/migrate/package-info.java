/** Copies a DCP source into a site with migrated writes (rule 13). */
package io.twinsite.tools.migrate;
