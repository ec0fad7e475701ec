# What a restored site may read and replace

## Problem

A site restored from old disks served old data even with the link up. Its new writes replaced forgotten ones without a
conflict record, and a restore revived 15 of 64 deleted and purged documents at both sites.

## Records

A write's vector covers every earlier version of its own site, even a forgotten one, so the vector cannot tell a causal
overwrite from a blind one. The intact side therefore streams back each version that a write from the incomplete side
replaces. The restored side records it, because only it knows where its history ends.
The model (`verification/models/replication/check_restore.py`) checks this in 189,151 states:

| Simpler design | Result |
|---|---|
| Send nothing back, or trust the site's own vector entry | An unseen version is dropped without a record |
| No timestamp for the end of the retained history, or no table of arrivals | A causal overwrite is recorded |
| Apply replays from the restored backlog | A purged document is revived |

## Two faults that the model could not show

Its handshake and its exchange of documents are each one step.

- **The streams open independently.** A side that has forgotten only the other site's writes passes its outbound
  handshake, because only the other site's offer reveals that loss. If that offer came late, new writes crossed first and
  replaced forgotten ones without a record. The tests had passed because both offers left in the same turn. A leader now
  streams only after it has accepted an offer. This applies to every leadership, since nothing durable says that a restore
  has not happened. Paused streams still make their offers.
- **Purge markers follow the documents.** Reads resumed once the other site's documents were applied, but the marker that
  removes a purged document answers this side's scan, a round trip later. The simulator found reads of deleted documents
  in that window. The refusal now lasts until the merge ends.

## A backup whose clock is in the future

The end of the retained history is a timestamp, so every forgotten write must be above it. Lowering the hybrid clock
(rule 8) breaks that. Capping the timestamp at the wall clock was wrong, because the restore is later than the forgotten
writes (simulator seeds 522705 and 536865). Counting a timestamp that is ahead of the wall clock as 0 missed a restore
after that time had passed. Only the intact side can remember the correction:

| Option | Verdict, by reasoning |
|---|---|
| The intact side watches timestamps fall | Writes to future documents interleave with others, so they fall all the time |
| It stores the sequence of the last correction | A rebuild of the intact side loses it, and sequences repeat across streams |
| **Each correction streams an ID, which the intact side echoes to a new stream** | Chosen. A different ID makes the end 0, so every displaced version gets a record. Each merge sends the ID again |

## CAS values

A CAS is site-local, so the copy from the other site restarted it at the version's timestamp, below any import's. Streaming
CAS values would put imports on the link. Instead, the side that went backward issues every CAS above the present time, or
a future timestamp, plus the skew bound. A document that the merge leaves unchanged gets one too. The first version did
that in the side's own scan, and the feed then reported an import of a document that the merge was about to delete.

## Checking it in the simulator

`RecoveryReads` first required a restored site to be as new as the intact one at the time of the restore. That was wrong:
a write in flight is ordinary lag. It now requires what both sites had held, in runs without any other fault, where "the
link is up" is certain. An emptied site gets the stricter test under all faults.

| Seeded bug | First failing seed |
|---|--:|
| `empty-partition-serves` | 248 |
| `no-displaced-versions` | 81 |
| `restored-site-reads-old-data` | 257 |
| `replay-revives-document` | 157, with a disaster in every run |

The last one survived 3,000 seeds until a fault took its backup during an outage, after a restart. Two more bugs survived
3,000 seeds, and only `EmptyPartitionTest` and `RestoredSiteTest` catch them: streaming before the offer, and serving
before the other site's backlog has arrived. Both need a partition that one site has not written, which the workload
rarely leaves.
