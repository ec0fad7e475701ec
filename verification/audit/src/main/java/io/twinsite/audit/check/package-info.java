/** Checks a recorded history against the promises, one key at a time. Performs no I/O. */
package io.twinsite.audit.check;
