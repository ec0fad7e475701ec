# The cluster map's revision

## Problem

The revision was a sum of election counts, with a constant epoch. After a site started from empty disks the sum began again
at 0, and connected clients ignored every new map. `MapRevisionIT` showed it: the Java SDK still held revision 1.64 two
minutes after the site had returned.

Both SDKs compare the pair (`revEpoch`, `rev`) as signed 64-bit integers, and ignore a map that is not strictly newer:
`TopologyRevision` in Java core-io 3.13.1, and `configuration::operator<` in the C++ core of Node.js SDK 4.7.1. A lower
revision is thus harmless by itself. What matters is that the correct map ends up above every map that was ever served,
and that a node which knows little is never above the others.

## Options

Only the last was built.

| Option | Finding |
|---|---|
| Ask the client | The Java SDK can send its revision with each poll (feature `0x1d`), but the Node.js SDK's source never does. Any application could also exhaust the range |
| The wall time as the revision | Nodes disagree, so the fastest clock's map wins, stale or not. A corrected clock goes back |
| The epoch from Raft's history IDs and recovery epochs | Old disks repeat both |
| An epoch in a Raft group | It is lost with the disks, and unavailable without that group's majority, when clients most need a map |
| The boot time as the epoch | A restarted node would win with an empty map, and the SDKs would disconnect from all other nodes |
| An epoch that is the maximum over both sites' nodes, their files and the wall clock | Chosen. Each source covers the loss of the others |

## Details that the design needed

- **Every boot starts an epoch,** because a node cannot tell an old disk from a current one. It costs each connection one
  redirect. The node waits until it knows every leader, or has heard from a majority and run for 5 s.
- **Each site has its own epoch,** and the other only remembers it. With a shared one, a boot at the other site could lift
  the stale map of an isolated node.
- **The other site's memory must be exceeded, not adopted,** since clients hold that epoch with a higher sum. But answering
  every report would never end while two local nodes hear each other only through the other site. So only the first
  report of each remote node counts.
- **The epoch stays 1 until cluster version 2.** Clients would ignore the nodes that still run 0.1.1, or are rolled back.
- Wrong guess: that gate is enough. An empty site starts at version 1 and cannot negotiate without its link, so its clients
  would be stuck after `site serve-empty`. A site all of whose nodes started empty therefore enables epochs by itself.

## Limit

If no reachable node remembers the last epoch and the clocks are behind it, nothing at the site can know what its clients
hold. They follow as soon as a node that remembers it answers.
