/** Sequential checks of documented limits, names and edge cases against a healthy cluster. */
package io.twinsite.audit.probe;
