# An empty partition proves that it is new

## Problem

A site that started from empty disks served at once. It answered 404 for existing keys and accepted inserts of them; with
the link cut, 64 of 64 inserts replaced the real documents at the other site without a conflict record. A new cluster
starts in exactly the same state, and must not need an operator.

## What counts as proof

The model (`verification/models/empty-partition`) checks the chosen rule in 320,319 states. Each alternative fails:

| Alternative | Counterexample |
|---|---|
| One handshake, as first planned | The other site's writes are still in its backlog, so nothing looks lost, and the side serves without them |
| Handshakes in both directions | The same |
| Rebuild whenever the other site has writes | A site that merely starts second is merged although it lost nothing |
| Keep the proof in memory | A restart without the link stops a side that has served |
| Do not ask the site's members | A partition that had moved gets a second history |

So the answer to an empty side's offer reports the other stream's last sequence, and the side serves once its checkpoint
has reached that. The proof is the first logged branch, which the handshake wrote anyway: no new field, nothing per write.
Release 0.1.1 ignores the request, which travels in an unused field. Its answer proves less: only its trimmed writes.

## Recognizing a copy that began empty

The override and the refusal of queries must tell the rebuild of an empty partition from `site rebuild`. The first
version tested for "no change before the copy began". That was wrong whenever the other site was taking writes, because
its backlog arrives before the copy: the partition then counted as ready, and `site serve-empty` could not release it. A
header field would need cluster version 2, which a wiped site does not have yet. The lowest of the stream ID's random bits
now carries the fact.

## Asking the site's members

| Option | Result |
|---|---|
| Raft's report request to every member | It opens the group at the receiver: 1,024 groups on each of 48 nodes at every first boot |
| A new frame, or a suffix on leader announcements | An empty node has cluster version 1, and 0.1.1 rejects both |
| The placement coordinator's report call (chosen) | Exists in every release, and runs only while an empty group asks |

An empty node knows only the initial members, so it first merges the member tables of a majority of the other site. The
first version stopped waiting after 5 s, so that `site serve-empty` had leaders to command. With the link cut and an added
node down, all 16 partitions then started a second history (`SiteLossIT`). Making that history yield later would need a
new rank in Raft, routing and placement; instead it never starts, and `site serve-empty` ends the wait. The cost is
that a first boot needs every node of the site, where it used to need three per partition.
