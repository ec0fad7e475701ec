# Upgrading site by site

## Problem

Release 0.3.0 upgraded node by node from three earlier releases. That took 86 version checks in 61 files, writers of every old
format, 23 caveats in the manual and five known issues. The redesign of the data path changes five formats within a site: log
entries, Raft frames, snapshots, the feed's files and the nodes' periodic messages.

## Options

These were compared by reading the code; only the last was built.

| Option | Needs | Verdict |
|---|---|---|
| Node by node, old formats until version 4 is active | The object-based entry writer and apply path beside the new one, because an old follower must apply what a new leader proposes | A second data path |
| Node by node, converting at the peer connection | Entries that differ between replicas, although fragments are cut at byte offsets and damaged entries are copied from peers | Unsafe |
| Node by node, converting each entry before it is proposed | Works for entries. But an old node can be rebuilt only by the old snapshot stream, record by record, which transfers of whole files are to replace; and it needs its four periodic messages | A second transfer path, used for one hour of a cluster's life |
| **Site by site** | The link's protocol stays that of 0.3.0 until both sites are upgraded | Chosen |

The link already carries no record of a site's own layout, so it was the cheapest boundary to keep.

## Cost

- A planned outage of each site, and one site carries both loads meanwhile. That made the [failover page](../docs/failover.md) and a
  readiness test with the inbound lag prerequisites.
- A rollback is a rebuild of the upgraded site, instead of a restart.

## An operator who follows the old procedure

The first node would raise its directory's format, and then be refused by its peers: no loss, but no way back except a rebuild of
that node. So a node with an old directory first reads the greeting of each peer in its site, and does not start if one is older. It
sends no greeting itself, so the old node never admits it as a new process of that name. A peer that does not answer within 3 s
counts as stopped, because refusing then would block every upgrade beside a dead host.

## What was deleted

All checks of versions 1 and 2; the writers of table 9, of wrapped queue entries and of negative lock tokens; `IncompleteStates`;
the repair by snapshot for peers without record copies; the switch for map epochs and `EmptySiteDetector`. Every disk reader
stays. The tests that wrote old formats through the product now store those rows themselves.

Two map tests had run only at version 1 or 2, and failed at version 3 for a correct reason: the first tick starts an epoch, and so
does the removal of an isolated node from the map.

## The upgrade test

Its first form kept 500 documents locked while each site was stopped. In 952,098 acknowledged writes the checker found nothing against
P1, P2, P3 or P5, but 70 late and 109 unconfirmed deferred writes, at up to 40 s. P4's deadline counts from the return of a majority,
which `bench` cannot see. The test now stops the sites under a load without locks, and checks P4 in a separate run between the two
upgrades, with a link cut and two kills. The data fixtures cover a lock and its queue that outlast an upgrade.
