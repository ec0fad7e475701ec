/** Creates, checks and restores backups (journal/backups.md). */
package io.twinsite.tools.backup;
