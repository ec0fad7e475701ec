/** Lets scans and merges pass the documents of which no intact copy is reachable. */
package io.twinsite.partition.loss;
