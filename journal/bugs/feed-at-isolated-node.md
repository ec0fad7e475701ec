# Feeds and commands stayed at an isolated node

Two independent tests cut a node from its peers. Its `follow` responses sent only heartbeats for ever, because a poll ignored
unreachable leaders. Commands kept choosing that node, because it answered `/health`.

A response is now truncated after 10 s without some leader, and refused if the node reaches none. While a partition has no leader
anywhere, clients therefore reconnect every 10 s. After a 503 from a node that is not ready, the command line repeats the request
at a ready one.

A further independent test showed that the truncation made clients without cursors miss changes, so their responses stay open.

Test: `ChangeFeedIT.clientLeavesNodeThatIsCutOff`.
