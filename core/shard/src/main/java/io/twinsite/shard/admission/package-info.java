/** The path of a client's request into its partition: when it waits, when it is refused, and what counts that. */
package io.twinsite.shard.admission;
