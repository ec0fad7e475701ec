/** Decides what a site admits and stores while its disks are full. */
package io.twinsite.shard.space;
