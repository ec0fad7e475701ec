/**
 * An asynchronous, pipelined client for the KV port, used where the official SDK costs too much CPU: the load
 * generator, the importer and bulk loading. Applications use the official SDKs.
 */
package io.twinsite.tools.kv;
