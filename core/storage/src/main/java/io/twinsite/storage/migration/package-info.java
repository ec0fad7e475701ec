/** Reads the formats that earlier releases wrote, until their data is converted. */
package io.twinsite.storage.migration;
