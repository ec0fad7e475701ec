openapi: 3.1.0
info:
  title: Twinsite HTTP API
  version: "1"
  description: >-
    Any node answers for any key of its site. Timestamps, CAS values and tokens are decimal strings. An unknown query
    parameter is an error. x-permission names what the user's role must allow.
servers:
  - url: /
security:
  - basic: []

paths:
  /v1/documents/{key}:
    parameters:
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Collection"
    get:
      operationId: getDocument
      summary: Read a document linearizably
      x-permission: read
      parameters:
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200":
          description: The body, byte for byte.
          headers:
            ETag: { description: "The quoted CAS; 2^64 - 1 while locked.", schema: { type: string } }
            Document-Flags: { schema: { type: integer } }
            Document-Expires-At: { description: An RFC 3339 time; absent if the document does not expire., schema: { type: string } }
          content: { "*/*": {} }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: putDocument
      summary: Write a document; waits while another client holds its lock
      x-permission: write
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - { name: If-None-Match, in: header, description: Requires an absent document., schema: { const: "*" } }
        - $ref: "#/components/parameters/LockToken"
        - $ref: "#/components/parameters/Prefer"
        - $ref: "#/components/parameters/Expiry"
        - name: Document-Flags
          in: header
          description: The KV protocol's flags. By default they follow Content-Type.
          schema: { type: integer, minimum: 0, maximum: 4294967295 }
      requestBody: { description: Up to 20 MiB., content: { "*/*": {} } }
      responses:
        "200": { $ref: "#/components/responses/Written" }
        "202": { $ref: "#/components/responses/Queued" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteDocument
      summary: Delete an existing document
      x-permission: write
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/LockToken"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": { $ref: "#/components/responses/Written" }
        "202": { $ref: "#/components/responses/Queued" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/touch:
    post:
      operationId: touchDocument
      summary: Change only the expiry time of a document; the parameter is required
      x-permission: write
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Collection"
        - $ref: "#/components/parameters/Expiry"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/LockToken"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": { $ref: "#/components/responses/Written" }
        "202": { $ref: "#/components/responses/Queued" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/metadata:
    get:
      operationId: getMetadata
      summary: Read the metadata of a document or tombstone
      x-permission: read
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Collection"
      responses:
        "200":
          description: The metadata.
          content: { application/json: { schema: { $ref: "#/components/schemas/Metadata" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/verdict:
    get:
      operationId: getVerdict
      summary: Find out whether one of this site's writes was applied at the other site
      x-permission: read
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Collection"
        - name: timestamp
          in: query
          required: true
          description: The version timestamp that this site returned for the write.
          schema: { $ref: "#/components/schemas/Decimal" }
        - name: wait
          in: query
          description: How long to wait while the verdict is pending; by default 0s, at most 2m.
          schema: { $ref: "#/components/schemas/Duration" }
      responses:
        "200":
          description: The verdict.
          content: { application/json: { schema: { $ref: "#/components/schemas/VerdictResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/explain:
    get:
      operationId: explainKey
      summary: Show a key's versions, locks, queues and conflicts at both sites
      x-permission: read
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Collection"
        - { name: omit_conflicts, in: query, description: Reads no conflict records., schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The explanation.
          content: { application/json: { schema: { $ref: "#/components/schemas/Explanation" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/accept-loss:
    post:
      operationId: acceptLoss
      summary: Delete a damaged document that has no intact copy, at both sites
      x-permission: administer
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Collection"
      responses:
        "200":
          description: The delete. A document that is not lost gets 400.
          content: { application/json: { schema: { $ref: "#/components/schemas/WriteResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/lock:
    parameters:
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: lockDocument
      summary: Lock a document at this site
      x-permission: write
      parameters:
        - name: ttl
          in: query
          description: By default and at most 30s.
          schema: { $ref: "#/components/schemas/Duration" }
      responses:
        "200":
          description: The lock was granted.
          content: { application/json: { schema: { $ref: "#/components/schemas/LockResult" } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: unlockDocument
      summary: Release a lock without writing
      x-permission: write
      parameters:
        - { name: Lock-Token, in: header, required: true, schema: { $ref: "#/components/schemas/Decimal" } }
      responses:
        "204": { description: The lock was released. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/attributes/{name}:
    parameters:
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Collection"
      - name: name
        in: path
        required: true
        description: >-
          An attribute or a dotted path into one. A name that starts with an underscore is site-local; any other also
          needs the write permission.
        schema: { type: string }
      - $ref: "#/components/parameters/IfMatch"
      - $ref: "#/components/parameters/LockToken"
      - $ref: "#/components/parameters/Prefer"
    put:
      operationId: putAttribute
      summary: Set an attribute of an existing document
      x-permission: import
      requestBody: { required: true, content: { application/json: {} } }
      responses:
        "200": { $ref: "#/components/responses/Written" }
        "202": { $ref: "#/components/responses/Queued" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteAttribute
      summary: Remove an attribute
      x-permission: import
      responses:
        "200": { $ref: "#/components/responses/Written" }
        "202": { $ref: "#/components/responses/Queued" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/documents/{key}/content:
    parameters:
      - $ref: "#/components/parameters/Key"
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/IfMatch"
      - { name: If-None-Match, in: header, description: Requires an absent document., schema: { enum: ["*"] } }
      - name: Write-Fence
        in: header
        description: A fence that the KV port has issued. Once it is revoked, the write is answered with 409 and has no effect.
        schema: { type: string }
      - name: Leader-Only
        in: header
        description: With true, a node that does not lead the key's partition answers 503 instead of forwarding the write.
        schema: { type: boolean, default: false }
    put:
      operationId: putContent
      summary: Replace the body, the flags and the user attributes in one write
      description: The request has the versioned binary format that `twinsite load` and `twinsite backup restore` send.
      x-permission: write
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses:
        "200": { $ref: "#/components/responses/Written" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/collections:
    get:
      operationId: listCollections
      summary: List the scopes and collections
      x-permission: read
      responses:
        "200":
          description: This site's scopes and collections.
          content: { application/json: { schema: { $ref: "#/components/schemas/CollectionList" } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: createCollections
      summary: Create those of the given scopes and collections that do not exist
      x-permission: administer
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/CollectionList" } } }
      responses:
        "200":
          description: This site's scopes and collections.
          content: { application/json: { schema: { $ref: "#/components/schemas/CollectionList" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/partitions/{partition}/scan:
    get:
      operationId: scanPartition
      summary: Read one page of a partition's documents
      x-permission: read
      parameters:
        - { name: partition, in: path, required: true, schema: { type: integer } }
        - name: cursor
          in: query
          description: The previous page's cursor. That of a last page selects the documents changed since its scan started.
          schema: { type: string }
        - $ref: "#/components/parameters/Collection"
        - { name: key_prefix, in: query, schema: { type: string } }
        - { name: limit, in: query, description: About how many documents to scan., schema: { type: integer, maximum: 100000 } }
      responses:
        "200":
          description: The versioned binary format that the command line of release 0.3.0 reads.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Problem" }

  /v1/partitions/{partition}/records:
    post:
      operationId: scanRecords
      summary: Read one page of a partition's stored records, except those that the client has
      x-permission: read
      parameters:
        - { name: partition, in: path, required: true, schema: { type: integer } }
        - { name: cursor, in: query, description: The previous page's cursor., schema: { type: string } }
        - $ref: "#/components/parameters/Collection"
        - { name: key_prefix, in: query, schema: { type: string } }
      requestBody:
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: The versioned binary format that `twinsite backup` and `twinsite export` read.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Problem" }

  /v1/conflicts:
    get:
      operationId: listConflicts
      summary: List losing writes, by key if key or key_prefix is given, and otherwise oldest first
      x-permission: read
      parameters:
        - $ref: "#/components/parameters/ConflictKey"
        - $ref: "#/components/parameters/Collection"
        - $ref: "#/components/parameters/KeyPrefix"
        - $ref: "#/components/parameters/Origin"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/ConflictScope"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 100 } }
        - { name: cursor, in: query, description: A next_cursor for the same filter., schema: { type: string } }
      responses:
        "200":
          description: One page. Only a null next_cursor marks the end.
          content: { application/json: { schema: { $ref: "#/components/schemas/ConflictPage" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/conflicts/export:
    get:
      operationId: exportConflicts
      summary: Stream every matching record, and then a summary of what is missing
      x-permission: read
      parameters:
        - $ref: "#/components/parameters/ConflictKey"
        - $ref: "#/components/parameters/Collection"
        - $ref: "#/components/parameters/KeyPrefix"
        - $ref: "#/components/parameters/Origin"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/ConflictScope"
      responses:
        "200":
          description: JSON Lines. An export without a summary is truncated.
          content: { application/jsonl: { schema: { $ref: "#/components/schemas/ConflictExportLine" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/conflicts/purge:
    post:
      operationId: purgeConflicts
      summary: Remove the matching records permanently; until is required
      x-permission: administer
      parameters:
        - $ref: "#/components/parameters/ConflictKey"
        - $ref: "#/components/parameters/Collection"
        - $ref: "#/components/parameters/KeyPrefix"
        - $ref: "#/components/parameters/Origin"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/PurgeScope"
      responses:
        "200":
          description: The purge is complete.
          content: { application/json: { schema: { $ref: "#/components/schemas/PurgeResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/conflicts/reinsert:
    post:
      operationId: reinsertConflicts
      summary: Add a backup's records to the logs that lack them
      description: The request has the versioned binary format that `twinsite backup restore` sends. It can be repeated.
      x-permission: administer
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses:
        "204": { description: Every record is in its site's log. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/conflicts/feed:
    get:
      operationId: streamConflicts
      summary: Stream this site's conflict records, in commit order within each partition
      description: The parameters are those of /v1/changes.
      x-permission: read
      parameters:
        - { name: partitions, in: query, schema: { type: string } }
        - { name: cursor, in: query, schema: { type: string } }
        - { name: follow, in: query, schema: { type: boolean, default: false } }
        - { name: heartbeat, in: query, schema: { $ref: "#/components/schemas/Duration" } }
      responses:
        "200":
          description: JSON Lines.
          content: { application/jsonl: { schema: { $ref: "#/components/schemas/ConflictFeedLine" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/conflicts/{id}:
    get:
      operationId: getConflict
      summary: Read one record from either site's log
      x-permission: read
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: The record.
          content: { application/json: { schema: { $ref: "#/components/schemas/Conflict" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/conflicts/{id}/restore:
    post:
      operationId: restoreConflict
      summary: Write a loser back at this site as a new write
      description: Without If-Match, the document must still be at the winner's version. A key without a tombstone has the CAS 0.
      x-permission: administer
      parameters:
        - { name: id, in: path, required: true, schema: { type: string } }
        - { name: dry_run, in: query, schema: { type: boolean, default: false } }
        - name: ignore_other_site
          in: query
          description: Skips the check that the other site has no newer write.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200":
          description: The new version and CAS, or the current ones for a dry run, and the replaced document.
          content: { application/json: { schema: { $ref: "#/components/schemas/ConflictRestoreResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/changes:
    get:
      operationId: streamChanges
      summary: Stream local and replicated changes, in order within each partition
      x-permission: read
      parameters:
        - name: partitions
          in: query
          description: A list such as 0-15,20, or led for those that this node leads. By default all.
          schema: { type: string }
        - { name: kinds, in: query, description: "A list of put, delete and import; by default all. start alone selects no changes. Lines of the kinds start and lost are always sent.", schema: { type: string } }
        - { name: collections, in: query, description: "A list such as fleet.pallets,_default._default; by default all.", schema: { type: string } }
        - name: cursor
          in: query
          description: >-
            A comma-separated list of each partition's last cursor. Other partitions start at their beginning, or at
            their end if the list contains now. P.0 is the beginning of partition P.
          schema: { type: string }
        - { name: follow, in: query, schema: { type: boolean, default: false } }
        - name: heartbeat
          in: query
          description: The interval between empty lines. By default there are none.
          schema: { $ref: "#/components/schemas/Duration" }
      responses:
        "200":
          description: JSON Lines.
          content: { application/jsonl: { schema: { $ref: "#/components/schemas/Change" } } }
        "410":
          description: >-
            cursor_expired: a purge of tombstones or a recovery removed changes after the cursors of the listed
            partitions. Discard the copy of those partitions and read them from the beginning. An open response is
            truncated instead, and the next request gets this answer.
          content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/status:
    get:
      operationId: getStatus
      summary: Show health, alerts, lag and backlog
      x-permission: monitor
      parameters:
        - $ref: "#/components/parameters/StatusScope"
      responses:
        "200":
          description: The status.
          content: { application/json: { schema: { $ref: "#/components/schemas/ClusterStatus" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/status/partitions:
    get:
      operationId: listPartitions
      summary: Show every partition of the reachable sites
      x-permission: monitor
      parameters:
        - $ref: "#/components/parameters/StatusScope"
      responses:
        "200":
          description: The partitions.
          content: { application/json: { schema: { $ref: "#/components/schemas/PartitionList" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sites:
    get:
      operationId: listSites
      summary: List the client addresses of every node
      x-permission: monitor
      responses:
        "200":
          description: Both sites.
          content: { application/json: { schema: { $ref: "#/components/schemas/SiteList" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/verify:
    post:
      operationId: verifyCluster
      summary: Compare every replica at both sites; closing the connection cancels it
      x-permission: read
      parameters:
        - name: timeout
          in: query
          description: The limit on each wait for replication; by default 1m.
          schema: { $ref: "#/components/schemas/Duration" }
        - { name: live, in: query, description: Compare while writes continue., schema: { type: boolean, default: false } }
        - { name: rate, in: query, description: Keys per second., schema: { type: integer, minimum: 1 } }
      responses:
        "200":
          description: JSON Lines of progress; the last is the result.
          content: { application/jsonl: { schema: { $ref: "#/components/schemas/VerifyReport" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/replication/pause:
    post:
      operationId: pauseReplication
      summary: Stop the streams that leave this site
      x-permission: administer
      responses:
        "200":
          description: Every partition took the command.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReplicationControlResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/replication/resume:
    post:
      operationId: resumeReplication
      summary: End a pause
      x-permission: administer
      responses:
        "200":
          description: Every partition took the command.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReplicationControlResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/replication/limit:
    post:
      operationId: limitReplication
      summary: Cap the bandwidth of the streams that leave this site
      x-permission: administer
      parameters:
        - { name: bandwidth, in: query, required: true, schema: { type: string, examples: [100Mbit, none] } }
      responses:
        "200":
          description: Every partition took the command.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReplicationControlResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/replication/rewind:
    post:
      operationId: rewindReplication
      summary: Send again everything that this site's mutation logs hold
      x-permission: administer
      responses:
        "200":
          description: Every partition took the command.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReplicationControlResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/site/rebuild:
    post:
      operationId: rebuildSite
      summary: Start replacing this site's documents with the other site's
      x-permission: administer
      parameters:
        - { name: site, in: query, required: true, description: Must name this node's site., schema: { enum: [east, west] } }
      responses:
        "200":
          description: Every partition took the command.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReplicationControlResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/site/serve-empty:
    post:
      operationId: serveEmpty
      summary: Make the partitions that started empty serve without the other site's documents
      x-permission: administer
      parameters:
        - { name: site, in: query, required: true, description: Must name this node's site., schema: { enum: [east, west] } }
      responses:
        "200":
          description: Every partition took the command.
          content: { application/json: { schema: { $ref: "#/components/schemas/ReplicationControlResult" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/site/accept-time:
    post:
      operationId: acceptTime
      summary: Follow a large step of this site's clocks
      x-permission: administer
      parameters:
        - { name: site, in: query, required: true, description: Must name this node's site., schema: { enum: [east, west] } }
      responses:
        "200":
          description: A majority of the site's nodes made the step; the others follow them.
          content: { application/json: { schema: { $ref: "#/components/schemas/ClockAcceptance" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/site/recovery:
    get:
      operationId: getRecoveryProgress
      summary: Count this site's partitions that take part in a full-state merge
      x-permission: read
      responses:
        "200":
          description: The counts.
          content: { application/json: { schema: { $ref: "#/components/schemas/RecoveryProgress" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/nodes:
    get:
      operationId: listNodes
      summary: List this site's nodes and what they hold
      x-permission: read
      responses:
        "200":
          description: The placement.
          content: { application/json: { schema: { $ref: "#/components/schemas/SitePlacement" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/nodes/{name}/activate:
    post:
      operationId: activateNode
      summary: End a drain or a removal, or admit a removed node again
      x-permission: administer
      parameters:
        - { name: name, in: path, required: true, description: A node of this site., schema: { type: string } }
      responses:
        "200":
          description: A majority of the site has stored the change.
          content: { application/json: { schema: { $ref: "#/components/schemas/SitePlacement" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/nodes/{name}/drain:
    post:
      operationId: drainNode
      summary: Start moving a node's leaderships to other nodes
      x-permission: administer
      parameters:
        - { name: name, in: path, required: true, description: A node of this site., schema: { type: string } }
      responses:
        "200":
          description: A majority of the site has stored the change.
          content: { application/json: { schema: { $ref: "#/components/schemas/SitePlacement" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/nodes/{name}/remove:
    post:
      operationId: removeNode
      summary: Start moving a node's replicas to other nodes, after which it is removed
      x-permission: administer
      parameters:
        - { name: name, in: path, required: true, description: A node of this site., schema: { type: string } }
        - { name: accept_loss, in: query, description: Stops waiting for the salvage files of a node that is down., schema: { type: boolean, default: false } }
      responses:
        "200":
          description: A majority of the site has stored the change.
          content: { application/json: { schema: { $ref: "#/components/schemas/SitePlacement" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/ok-to-stop:
    get:
      operationId: checkStop
      summary: Check that every partition keeps serving without some nodes
      x-permission: read
      parameters:
        - { name: nodes, in: query, required: true, description: Comma-separated nodes of this site., schema: { type: string } }
      responses:
        "200":
          description: The answer.
          content: { application/json: { schema: { $ref: "#/components/schemas/StopCheck" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/recovery:
    get:
      operationId: planRecovery
      summary: List the partitions that cannot serve without the unreachable nodes
      x-permission: read
      responses:
        "200":
          description: The plan.
          content: { application/json: { schema: { $ref: "#/components/schemas/RecoveryPlan" } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: forceRecovery
      summary: Restart those partitions from their surviving replicas, which can lose acknowledged writes
      x-permission: administer
      parameters:
        - { name: lost_nodes, in: query, required: true, description: Exactly the unreachable nodes; comma-separated., schema: { type: string } }
        - { name: single_copy, in: query, description: Lets a site's only running node acknowledge writes alone., schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The plan that was executed.
          content: { application/json: { schema: { $ref: "#/components/schemas/RecoveryPlan" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/faults/node:
    put:
      operationId: setNodeFaults
      summary: Make this node emulate a slow disk, a full disk or a bad network; needs fault_injection in its configuration
      x-permission: administer
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NodeFaults" } } }
      responses:
        "200":
          description: The faults now in force.
          content: { application/json: { schema: { $ref: "#/components/schemas/NodeFaults" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/faults/clock:
    put:
      operationId: setClockOffset
      summary: Offset this node's wall clock; needs fault_injection in its configuration
      x-permission: administer
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ClockOffset" } } }
      responses:
        "200":
          description: The offset now in force.
          content: { application/json: { schema: { $ref: "#/components/schemas/ClockOffset" } } }
        default: { $ref: "#/components/responses/Problem" }

  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's Prometheus metrics
      x-permission: monitor
      responses:
        "200": { description: The text exposition format., content: { text/plain: {} } }
  /health:
    get:
      operationId: checkHealth
      summary: Check that the process runs
      security: []
      responses:
        "200": { description: The process runs. }
  /ready:
    get:
      operationId: checkReadiness
      summary: Check that this node's replicas serve and that it knows every leader
      security: []
      parameters:
        - { name: max_inbound_lag, in: query, description: "Also requires that this site holds every write of the other site that is older than this duration, from 1s to 1d. Fails if that is unknown.", schema: { type: string, example: 5s } }
        - { name: startup_only, in: query, description: Applies max_inbound_lag only until this process has passed it once., schema: { type: boolean, default: false } }
      responses:
        "200": { description: The node is ready. }
        "400": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Problem" }
  /pools/default/buckets/{bucket}:
    parameters:
      - $ref: "#/components/parameters/Bucket"
    get:
      operationId: getSdkBucket
      summary: Answer the Couchbase SDKs' getBucket and waitUntilReady
      x-permission: read
      responses:
        "200": { description: The bucket's settings. }
        default: { $ref: "#/components/responses/Problem" }
  /pools/default/buckets/{bucket}/scopes:
    parameters:
      - $ref: "#/components/parameters/Bucket"
    get:
      operationId: listSdkScopes
      summary: Answer the SDKs' getAllScopes
      x-permission: read
      responses:
        "200": { description: The manifest. }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: createSdkScope
      summary: Answer the SDKs' createScope
      x-permission: administer
      responses:
        "200": { description: The manifest's revision. }
        default: { $ref: "#/components/responses/Problem" }
  /pools/default/buckets/{bucket}/scopes/{scope}:
    parameters:
      - $ref: "#/components/parameters/Bucket"
      - $ref: "#/components/parameters/Scope"
    delete:
      operationId: dropSdkScope
      summary: Refuse the SDKs' dropScope
      x-permission: administer
      responses:
        default: { $ref: "#/components/responses/Problem" }
  /pools/default/buckets/{bucket}/scopes/{scope}/collections:
    parameters:
      - $ref: "#/components/parameters/Bucket"
      - $ref: "#/components/parameters/Scope"
    post:
      operationId: createSdkCollection
      summary: Answer the SDKs' createCollection
      x-permission: administer
      responses:
        "200": { description: The manifest's revision. }
        default: { $ref: "#/components/responses/Problem" }
  /pools/default/buckets/{bucket}/scopes/{scope}/collections/{name}:
    parameters:
      - $ref: "#/components/parameters/Bucket"
      - $ref: "#/components/parameters/Scope"
      - { name: name, in: path, required: true, schema: { type: string } }
    delete:
      operationId: dropSdkCollection
      summary: Refuse the SDKs' dropCollection
      x-permission: administer
      responses:
        default: { $ref: "#/components/responses/Problem" }
    patch:
      operationId: updateSdkCollection
      summary: Refuse the SDKs' updateCollection
      x-permission: administer
      responses:
        default: { $ref: "#/components/responses/Problem" }
  /openapi.json:
    get:
      operationId: getOpenApiDocument
      summary: Read this document
      x-permission: monitor
      responses:
        "200": { description: This document., content: { application/json: {} } }
  /:
    get:
      operationId: getConsole
      summary: Open the web console
      x-permission: monitor
      responses:
        "200": { description: The page., content: { text/html: {} } }
  /console/{name}:
    get:
      operationId: getConsoleAsset
      summary: Read a script, style sheet or icon of the web console
      security: []
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "200": { description: The asset. }
        default: { $ref: "#/components/responses/Problem" }

components:
  securitySchemes:
    basic: { type: http, scheme: basic }

  parameters:
    Key: { name: key, in: path, required: true, description: "1 to 250 bytes, percent-encoded.", schema: { type: string } }
    Collection:
      name: collection
      in: query
      description: "`SCOPE.NAME`, or `NAME` in the default scope. Without it, a key or prefix refers to the default collection."
      schema: { type: string }
    Bucket: { name: bucket, in: path, required: true, schema: { type: string } }
    Scope: { name: scope, in: path, required: true, schema: { type: string } }
    IfMatch: { name: If-Match, in: header, description: "An ETag, or * for any live document.", schema: { type: string } }
    LockToken:
      name: Lock-Token
      in: header
      description: Makes this the lock holder's write, which releases the lock.
      schema: { $ref: "#/components/schemas/Decimal" }
    Expiry:
      name: expiry
      in: query
      description: A duration such as 30m, an RFC 3339 time, never or preserve. A put without it removes the expiry time.
      schema: { type: string }
    Prefer:
      name: Prefer
      in: header
      description: Answers an unconditional write to a locked document once it is durably queued.
      schema: { const: respond-async }
    ConflictKey: { name: key, in: query, schema: { type: string } }
    KeyPrefix: { name: key_prefix, in: query, schema: { type: string } }
    Origin: { name: origin, in: query, description: The site that accepted the losing write., schema: { enum: [east, west] } }
    Since:
      name: since
      in: query
      description: Inclusive bound on the detection time; an RFC 3339 time, or an age such as 15m.
      schema: { type: string }
    Until: { name: until, in: query, description: "Exclusive bound, in the formats of since.", schema: { type: string } }
    ConflictScope: { name: scope, in: query, schema: { enum: [all, site], default: all } }
    PurgeScope: { name: scope, in: query, schema: { enum: [site, all], default: site } }
    StatusScope: { name: scope, in: query, schema: { enum: [all, site], default: all } }

  responses:
    Written:
      description: A majority of this site's replicas has saved the write.
      content: { application/json: { schema: { $ref: "#/components/schemas/WriteResult" } } }
    Queued: { description: The write is durably queued behind a lock. }
    Problem:
      description: An error. Only after ambiguous or internal_error may the document have changed.
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }

  schemas:
    Decimal: { type: string, pattern: "^[0-9]{1,20}$", description: An unsigned 64-bit integer. }
    Duration: { type: string, examples: [500ms, 30s, 2m] }
    CollectionName: { type: string, description: "`SCOPE.NAME`; absent for the default collection." }
    CollectionList:
      type: object
      properties:
        scopes:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              collections: { type: array, items: { type: string } }
    Alert:
      type: object
      properties:
        cause:
          enum:
            - site_unreachable
            - node_unreachable
            - node_unhealthy
            - peer_unreachable
            - disk_stalled
            - partition_leaderless
            - partition_blocked
            - partition_waiting
            - replica_recovering
            - link_stalled
            - replication_paused
            - replication_throttled
            - replication_lagging
            - sites_merging
            - clock_skew
            - clock_step
            - clocks_disagree
            - backlog_budget
            - disk_low
            - disk_full
            - data_damaged
            - data_lost
            - writes_salvaged
            - scrub_overdue
        site: { type: string }
        message: { type: string }
    Change:
      type: object
      properties:
        partition: { type: integer }
        cursor: { type: string }
        collection: { $ref: "#/components/schemas/CollectionName" }
        key: { type: [string, "null"] }
        key_base64: { type: string, description: The exact key; present only if it is not UTF-8. }
        kind:
          enum: [put, delete, import, lost, start]
          description: >-
            A lost line names a document whose metadata is lost. It has no version or cas, and its key can be null.
            A start line has a null key and the cursor of a partition that starts at now.
        expired: { const: true, description: "The delete is an expiry, and has the version of the put." }
        coalesced:
          type: boolean
          description: The line is the document's state after changes that are no longer retained, which may be writes, imports or both.
        version: { $ref: "#/components/schemas/Version" }
        cas: { $ref: "#/components/schemas/Decimal" }
    NodeFaults:
      type: object
      properties:
        sync_delay_millis: { type: integer, format: int64, minimum: 0, maximum: 10000 }
        send_delay_millis: { type: integer, format: int64, minimum: 0, maximum: 10000 }
        blocked_nodes: { type: array, items: { type: string } }
        disk_full: { type: boolean }
    ClockOffset:
      type: object
      properties:
        offset_millis: { type: integer, format: int64 }
    ClockAcceptance:
      type: object
      properties:
        site: { enum: [east, west] }
        step_millis: { type: integer, format: int64, description: The largest step that a node made. }
    ClockSummary:
      type: object
      properties:
        step_millis:
          type: [integer, "null"]
          format: int64
          description: The site's time minus the time that dates writes. Null if no majority of the clocks is known to agree.
        purges_stopped: { type: [boolean, "null"] }
        future_version_count: { type: [integer, "null"], format: int64, description: Null if unknown. }
    ClusterStatus:
      type: object
      properties:
        reported_by: { type: string }
        healthy: { type: boolean }
        alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
        sites: { type: array, items: { $ref: "#/components/schemas/SiteStatus" } }
    ConflictExportLine:
      type: object
      properties:
        conflict: { $ref: "#/components/schemas/Conflict" }
        summary: { $ref: "#/components/schemas/Summary" }
    Summary:
      type: object
      properties:
        complete: { type: boolean }
        reached_all_partitions: { type: boolean }
        conflict_count: { type: integer, format: int64 }
        discarded_body_count: { type: integer, format: int64 }
        pending_body_count: { type: integer, format: int64 }
        purged_ranges: { type: array, items: { $ref: "#/components/schemas/PurgedRange" } }
        notes: { type: array, items: { type: string } }
    PurgedRange:
      type: object
      properties:
        site: { type: string }
        since: { type: string }
        until: { type: string }
        record_count: { type: integer, format: int64 }
    Conflict:
      type: object
      properties:
        id: { type: string }
        collection: { $ref: "#/components/schemas/CollectionName" }
        key: { type: string }
        lost_at: { type: string }
        detected_at: { type: string }
        reason:
          type: string
          enum: [other_site, lock_holder, recovery, not_applicable]
          description: With `recovery`, a merge dropped the write, which may have been applied earlier.
        loser: { $ref: "#/components/schemas/Loser" }
        winner: { $ref: "#/components/schemas/Winner" }
    Loser:
      type: object
      properties:
        version: { $ref: "#/components/schemas/Version" }
        vector: { $ref: "#/components/schemas/Vector" }
        deleted: { type: boolean }
        body_base64: { type: [string, "null"] }
        body_discarded: { type: boolean }
        body_pending: { type: boolean }
        flags: { type: integer, format: int64 }
        expires_at: { type: string, description: An RFC 3339 time; absent if the content does not expire. }
        attributes: { type: object }
        request:
          type: object
          description: Present only for a queued write without a resulting body. Holds its `operations` and the `error`.
    Winner:
      type: object
      properties:
        version: { $ref: "#/components/schemas/Version" }
        vector: { $ref: "#/components/schemas/Vector" }
        body_state:
          type: string
          enum: [present, not_recorded, unavailable]
          description: >-
            `not_recorded` precedes cluster version 2, and `unavailable` was damaged. Both make the next four
            properties null.
        deleted: { type: [boolean, "null"] }
        body_base64: { type: [string, "null"] }
        flags: { type: [integer, "null"], format: int64 }
        expires_at: { type: string, description: An RFC 3339 time; absent if the content does not expire. }
        attributes: { type: [object, "null"] }
    ConflictFeedLine:
      type: object
      description: A record, a gap, or only the cursor of a partition that starts at its end.
      properties:
        site: { type: string }
        partition: { type: integer }
        cursor: { type: string }
        conflict: { $ref: "#/components/schemas/Conflict" }
        gap: { type: string, enum: [purge, recovery, upgrade] }
    ConflictRestoreResult:
      type: object
      properties:
        version: { $ref: "#/components/schemas/Version" }
        cas: { $ref: "#/components/schemas/Decimal" }
        replaced: { oneOf: [{ $ref: "#/components/schemas/Winner" }, { type: "null" }] }
        replaced_in_log: { type: boolean, description: Whether the conflict record keeps the replaced content. }
    ConflictPage:
      type: object
      properties:
        conflicts: { type: array, items: { $ref: "#/components/schemas/Conflict" } }
        next_cursor: { type: [string, "null"] }
        notes: { type: array, items: { type: string } }
    Explanation:
      type: object
      properties:
        collection: { $ref: "#/components/schemas/CollectionName" }
        key: { type: string }
        partition: { type: integer }
        summary: { type: string }
        sites: { type: array, items: { $ref: "#/components/schemas/SiteView" } }
        conflicts: { type: array, items: { $ref: "#/components/schemas/Conflict" } }
        notes: { type: array, items: { type: string } }
    SiteView:
      type: object
      properties:
        site: { type: string }
        leader: { type: string }
        metadata: { oneOf: [{ $ref: "#/components/schemas/Metadata" }, { type: "null" }] }
        written_at: { type: [string, "null"] }
        lock_remaining_millis: { type: integer, format: int64 }
        queued_write_count: { type: integer, format: int64 }
        queued_replicated_write_count: { type: integer, format: int64, description: Those of the queued writes that came from the other site. }
    LockResult:
      type: object
      properties:
        token: { $ref: "#/components/schemas/Decimal" }
    Metadata:
      type: object
      properties:
        version: { $ref: "#/components/schemas/Version" }
        vector: { $ref: "#/components/schemas/Vector" }
        cas: { $ref: "#/components/schemas/Decimal" }
        deleted: { type: boolean }
        locked: { type: boolean }
        expires_at: { type: string, description: An RFC 3339 time. A tombstone has one if its document expired. }
        attributes: { type: object }
    NodeStatus:
      type: object
      properties:
        name: { type: string }
        reachable: { type: boolean }
        version: { type: string }
        cluster_version: { type: [integer, "null"], description: The version of the formats that the node writes. }
        uptime_millis: { type: [integer, "null"], format: int64 }
        leader_count: { type: [integer, "null"] }
        replica_count: { type: [integer, "null"] }
        recovering_replica_count: { type: [integer, "null"] }
        process_cpu_millis: { type: [integer, "null"], format: int64 }
        heap_used_bytes: { type: [integer, "null"], format: int64 }
        disk_free_bytes: { type: [integer, "null"], format: int64 }
        disk_total_bytes: { type: [integer, "null"], format: int64 }
        link_sent_bytes: { type: [integer, "null"], format: int64 }
        link_received_bytes: { type: [integer, "null"], format: int64 }
        integrity: { oneOf: [{ $ref: "#/components/schemas/NodeIntegrity" }, { type: "null" }] }
        member_state: { oneOf: [{ enum: [active, drained, leaving, removed] }, { type: "null" }] }
        unhealthy: { type: boolean, description: Whether the alert node_unhealthy names the node. }
    NodeIntegrity:
      type: object
      description: The node's damage, and its repairs and scrubs since it started.
      properties:
        damaged_record_count: { type: integer, description: "Records under repair, lost ones included." }
        repaired_record_count: { type: integer, format: int64 }
        lost_record_count: { type: integer }
        damaged_replica_count: { type: integer }
        repaired_replica_count: { type: integer, format: int64 }
        quarantined_data: { type: boolean, description: Whether the data directory holds a corrupt engine that a start set aside. }
        salvaged_file_count: { type: integer, description: Files with writes that a recovery removed from this node. }
        scrubs: { type: array, items: { $ref: "#/components/schemas/ScrubStatus" } }
    ScrubStatus:
      type: object
      properties:
        target: { enum: [segments, rocksdb, wal] }
        completed_pass_count: { type: integer, format: int64 }
        pass_fraction: { type: number, minimum: 0, maximum: 1, description: 1 between passes. }
        checked_bytes: { type: integer, format: int64 }
        unverified_seconds: { type: integer, format: int64, description: The time since the last pass ended or the node started. }
    LostDocument:
      type: object
      properties:
        partition: { type: integer }
        collection: { $ref: "#/components/schemas/CollectionName" }
        key: { type: [string, "null"], description: Null if the key is damaged too and no request has named it. }
        key_base64: { type: [string, "null"] }
        silent_nodes: { type: array, items: { type: string }, description: Nodes that do not answer and may hold a copy. }
    SiteList:
      type: object
      properties:
        local_site: { type: string, description: The site of the node that answered. }
        bucket: { type: string }
        sites: { type: array, items: { $ref: "#/components/schemas/SiteEntry" } }
    SiteEntry:
      type: object
      properties:
        name: { type: string }
        id: { type: integer }
        connection_string: { type: string }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeEntry" } }
    NodeEntry:
      type: object
      properties:
        name: { type: string }
        kv_address: { type: string }
        http_url: { type: string }
        data_directory: { type: "null" }
    PartitionList:
      type: object
      properties:
        partitions: { type: array, items: { $ref: "#/components/schemas/PartitionSummary" } }
    PartitionSummary:
      type: object
      properties:
        site: { type: string }
        partition: { type: integer }
        leader: { type: [string, "null"] }
        problem: { type: [string, "null"] }
        lag_millis: { type: [integer, "null"], format: int64 }
        backlog_count: { type: [integer, "null"], format: int64 }
        deferred_write_count: { type: [integer, "null"], format: int64 }
        conflict_count: { type: [integer, "null"], format: int64 }
        document_count: { type: [integer, "null"], format: int64 }
        serving_alone:
          type: boolean
          description: The partition serves because of `site serve-empty`, and has not reached the other site since.
    Problem:
      type: object
      properties:
        title: { type: string }
        status: { type: integer }
        code:
          enum:
            - invalid_request
            - unauthenticated
            - forbidden
            - not_found
            - unknown_collection
            - method_not_allowed
            - request_timeout
            - lost_to_lock_holder
            - not_locked
            - fenced
            - invalid_state
            - purged
            - not_retained
            - cursor_expired
            - precondition_failed
            - too_large
            - locked
            - overloaded
            - unavailable
            - disk_full
            - data_lost
            - ambiguous
            - internal_error
        detail: { type: string }
        partitions:
          type: array
          items: { type: integer }
          description: Only with cursor_expired. The partitions to read from the beginning.
    PurgeResult:
      type: object
      properties:
        purged_count: { type: integer, format: int64 }
        retained_count:
          type: integer
          format: int64
          description: Matching records that stay, because a body is in transit, or a clock step or downtime makes them seem older.
    SitePlacement:
      type: object
      properties:
        site: { enum: [east, west] }
        partition_count: { type: integer }
        changing_count: { type: integer, description: Partitions whose replicas or preferred leader are being changed now. }
        leaderless_count: { type: integer }
        nodes_without_space: { type: array, items: { type: string }, description: Nodes whose disks have no room for another replica. }
        nodes_with_pending_salvage:
          type: array
          items: { type: string }
          description: Nodes, running or not, whose removal must wait until their salvage files are reinserted.
        unreadable_salvage_files: { type: array, items: { type: string }, description: "Pending salvage files that cannot be reinserted, as NODE:PATH." }
        nodes_with_queued_writes:
          type: array
          items: { type: string }
          description: Leaving nodes whose removal waits until they have answered their clients' queued writes.
        nodes:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              rack: { type: string }
              state: { enum: [active, drained, leaving, removed] }
              reachable: { type: boolean }
              replica_count: { type: integer }
              leader_count: { type: integer }
    StopCheck:
      type: object
      properties:
        ok_to_stop: { type: boolean }
        endangered_partitions: { type: array, items: { type: integer } }
    RecoveryPlan:
      type: object
      properties:
        site: { enum: [east, west] }
        lost_nodes: { type: array, items: { type: string } }
        partitions:
          type: array
          items:
            type: object
            properties:
              partition: { type: integer }
              source: { type: string, description: The node whose log becomes authoritative. }
              survivor_count: { type: integer }
              empty: { type: boolean, description: No data survives at this site. }
              losses: { type: array, items: { type: string }, description: What the source has lost to damage. }
        repairing_count: { type: integer, description: Partitions that are omitted while they repair themselves. }
    RecoveryProgress:
      type: object
      properties:
        site: { enum: [east, west] }
        partition_count: { type: integer }
        rebuilding_count: { type: integer }
        recovering_count: { type: integer }
        assisting_count: { type: integer }
        unreachable_count: { type: integer }
    ReplicationControlResult:
      type: object
      properties:
        site: { enum: [east, west] }
        partition_count: { type: integer }
    ReplicationSummary:
      type: object
      properties:
        link_state: { enum: [connected, throttled, paused, stalled, unknown] }
        complete: { type: boolean, description: "If false, the site's figures are lower bounds, or null if unknown." }
        lag_millis: { type: [integer, "null"], format: int64 }
        backlog_count: { type: [integer, "null"], format: int64 }
        backlog_bytes: { type: [integer, "null"], format: int64 }
        writes_per_second: { type: [number, "null"] }
        acknowledged_per_second: { type: [number, "null"] }
        link_bytes_per_second: { type: [number, "null"] }
        limit_bits_per_second: { type: [integer, "null"], format: int64 }
        clock_skew_millis: { type: [integer, "null"], format: int64 }
        drain_seconds: { type: [integer, "null"], format: int64 }
        disk_budget_seconds: { type: [integer, "null"], format: int64 }
    SiteStatus:
      type: object
      properties:
        name: { type: string }
        reachable: { type: boolean }
        partition_count: { type: integer }
        serving_partition_count: { type: [integer, "null"] }
        waiting_partition_count: { type: [integer, "null"], description: Partitions that started empty and wait for the other site. }
        document_count: { type: [integer, "null"], format: int64 }
        lock_count: { type: [integer, "null"], format: int64 }
        deferred_write_count: { type: [integer, "null"], format: int64 }
        conflict_count: { type: [integer, "null"], format: int64 }
        replication: { $ref: "#/components/schemas/ReplicationSummary" }
        clocks: { $ref: "#/components/schemas/ClockSummary" }
        lost_document_count: { type: [integer, "null"] }
        lost_documents: { type: array, maxItems: 100, items: { $ref: "#/components/schemas/LostDocument" } }
        worst_partitions: { type: array, items: { $ref: "#/components/schemas/PartitionSummary" } }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeStatus" } }
    Vector:
      type: object
      properties:
        east: { $ref: "#/components/schemas/Decimal" }
        west: { $ref: "#/components/schemas/Decimal" }
    VerdictResult:
      type: object
      properties:
        verdict: { enum: [applied, lost, pending] }
    VerifyReport:
      type: object
      properties:
        state: { enum: [draining, comparing, identical, different, incomplete] }
        backlog_count: { type: [integer, "null"], format: int64, description: Null if a leader did not answer. }
        verified_partition_count: { type: integer }
        partition_count: { type: integer }
        scanned_fraction: { type: number, minimum: 0, maximum: 1, description: The estimated share of all keys compared so far. }
        document_count: { type: integer, format: int64 }
        replica_count: { type: integer }
        difference_count: { type: integer, format: int64 }
        differences: { type: array, items: { $ref: "#/components/schemas/Difference" } }
        notes: { type: array, items: { type: string } }
        elapsed_millis: { type: integer, format: int64 }
    Difference:
      type: object
      properties:
        collection: { $ref: "#/components/schemas/CollectionName" }
        key: { type: string }
        partition: { type: integer }
        replicas: { type: array, items: { $ref: "#/components/schemas/ReplicaView" } }
    ReplicaView:
      type: object
      properties:
        node: { type: string }
        version: { oneOf: [{ $ref: "#/components/schemas/Version" }, { type: "null" }] }
        vector: { oneOf: [{ $ref: "#/components/schemas/Vector" }, { type: "null" }] }
        deleted: { type: boolean }
        digest: { type: [string, "null"] }
    Version:
      type: object
      properties:
        timestamp: { $ref: "#/components/schemas/Decimal" }
        site: { type: string }
    WriteResult:
      type: object
      properties:
        version: { $ref: "#/components/schemas/Version" }
        cas: { $ref: "#/components/schemas/Decimal" }
