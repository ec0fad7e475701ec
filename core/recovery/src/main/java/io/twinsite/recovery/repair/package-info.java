/** Repairs damaged document records and key ranges, and delays the work that needs them. */
package io.twinsite.recovery.repair;
