/** Repairs single damaged document records, and delays the work that needs them. */
package io.twinsite.partition.repair;
