/** Resolves arriving mutations against the target store and acknowledges checkpoints (rules 3 to 5). */
package io.twinsite.replicator.receiver;
