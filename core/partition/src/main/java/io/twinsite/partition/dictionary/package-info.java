/** Decides when a partition's leader compresses, and replicates each dictionary before the bodies that need it. */
package io.twinsite.partition.dictionary;
