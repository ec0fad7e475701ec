/** Frames between two shards, and the detection of their failure. Knows nothing of groups or messages. */
package io.twinsite.raft.link;
