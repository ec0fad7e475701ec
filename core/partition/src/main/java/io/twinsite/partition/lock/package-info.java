/** Implements locks and the durable queues of the writes that they defer (rule 5). */
package io.twinsite.partition.lock;
