# The production profile with the log as the store

**Questions, written before the run.**

1. With 16.9 million documents, a page cache of a sixth of the data and cleaning in its steady state, does a write cost at most 6.5 KB of
   disk writes at no more than twice the live size? One machine cannot answer: the six copies need 102 GB, and with fewer documents the
   fixed spare files raise the space to 2.3 times the live size.
2. With a disk and a network interface per node, where does the time go, and what limits the rate?
3. The log is now written through the page cache. Does every acknowledged write survive a site's real loss of unsynced pages? A killed
   process keeps its page cache, so only the simulator has tested that.

The smallest cluster that answers them has 2 x 3 nodes and one client.
