/** Reads partitions' mutation logs and sends them within flow-control limits (rules 2 and 9). */
package io.twinsite.replicator.sender;
