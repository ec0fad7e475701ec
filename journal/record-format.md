# One record encoding

## Problem

Release 0.3.0 had three encodings of a document inside a site: key, metadata and content in a Raft entry and in the write-back cache; a checksummed head and a body in a segment; and `Mutation` in the backlog. The leader also kept every write as an object tree until it committed, and applied that tree instead of the entry. So each of six replicas encoded a head and computed two checksums for every write and every import, and there were two apply paths that had to agree. Nothing had room for an expiry time or a collection ID.

## Options

| Option | Bytes besides key, attributes and body | Stored data | Verdict |
|---|--:|---|---|
| The entry's encoding everywhere | about 30 | Every segment is rewritten, or two readers stay for ever | No checksums, so each replica still computes its own |
| A new fixed-width header, as in the prototype in `experiments/` | 44, or 65 with a change sequence, an expiry time and a collection ID | The same | Reading a field is one load. One checksum covers the body, so reading metadata reads the body, and a new head means a new pass over it |
| **The segment record, with flags** | about 47 | Stays as it is | Chosen |

The sizes are counted from the layouts. Only the third was built: it alone needs no conversion of stored data, and its six varints mostly take one byte each.

## Where the flags go

- The state byte has spare bits, but it is part of `DocumentMetadata`'s encoding, which crosses between the sites in repair. A collection ID also belongs before the key, which the state byte follows.
- The top byte of the head length has always been 0, because attributes bound a head to about 128 KiB. It lies at a fixed offset and under the head's checksum. An earlier release reads a flagged record as damaged, not as another document. Chosen.

## Consequences

- Checksums are computed once, on the leader. They now also cover the way through the followers' memory, and a segment only XORs the location into four bytes.
- An entry grows by 17 bytes per effect: the fixed fields and the partition.
- The leader applies its entry's bytes like a follower. Its overlay is a ring of offsets whose hash chains end by themselves at the committed effects, so a commit removes nothing.
- A lock's drain used to share one object for the local attributes of all its writes. It now copies them into the entry, and `SupersededAttributes` rewrites the entry's tail once per batch.
