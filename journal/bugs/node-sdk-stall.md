# Node.js calls block after a node's crash (open)

- **Found by** an independent test of the SDKs.
- **Symptom.** Calls that start between a crash and the failover wait for their whole timeout, although other nodes serve their keys. The Java SDK stalls for about a second.
- **Cause.** In SDK 4.7.1, `bucket::map_and_send` defers a call whose connection is being reopened. The SDK retries deferred calls only when some connection completes its bootstrap, and not when a new map drops that node.
- **No safe fix in the server.** By the SDK's source, it can cause a bootstrap in two ways. Closing a healthy connection cancels the writes in flight on it, which makes their outcomes unknown. Listing a new node needs a further host name or port for each node. The calls have no effect, and are answered once the failed node returns.
- **Test.** `NodeSdkFailoverIT`, expected to fail.
