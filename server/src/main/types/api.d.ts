// The parts of the HTTP API's JSON documents that the console reads. openapi.yaml has the full schemas.

interface Version {
  timestamp: string;
  site: string;
}

// A winner's content is null if it was not recorded, and absent in the response of an older release.
interface RecordedWrite {
  version: Version;
  deleted?: boolean | null;
  body_base64?: string | null;
  flags?: number | null;
  expires_at?: string;
  attributes?: Record<string, unknown> | null;
}

interface Conflict {
  collection?: string;
  id: string;
  lost_at: string;
  detected_at: string;
  reason: string;
  loser: RecordedWrite & { body_pending: boolean; request?: object };
  winner: RecordedWrite & { body_state?: string };
}

interface Metadata {
  version: Version;
  vector: Record<string, string>;
  cas: string;
  deleted: boolean;
  locked: boolean;
  expires_at?: string;
  attributes: Record<string, unknown>;
}

interface SiteView {
  site: string;
  leader: string;
  metadata: Metadata | null;
  lock_remaining_millis: number;
  queued_write_count: number;
}

interface Explanation {
  collection?: string;
  partition: number;
  summary: string;
  sites: SiteView[];
  conflicts: Conflict[];
  notes: string[];
}

interface ConflictPage {
  conflicts: Conflict[];
  next_cursor: string | null;
  notes: string[];
}

interface NodeStatus {
  name: string;
  reachable: boolean;
  uptime_millis: number;
  leader_count: number;
  recovering_replica_count: number;
  disk_free_bytes: number;
  integrity: { damaged_record_count: number; damaged_replica_count: number } | null;
  member_state: "active" | "drained" | "leaving" | "removed" | null;
  unhealthy: boolean;
}

interface ReplicationSummary {
  link_state: "connected" | "throttled" | "paused" | "stalled" | "unknown";
  lag_millis: number;
  backlog_count: number;
  writes_per_second: number;
  link_bytes_per_second: number;
  complete: boolean;
  clock_skew_millis: number | null;
  drain_seconds: number | null;
  disk_budget_seconds: number | null;
}

interface PartitionSummary {
  site: string;
  partition: number;
  leader: string | null;
  problem: string | null;
  lag_millis: number;
  backlog_count: number;
  deferred_write_count: number;
  conflict_count: number;
}

interface SiteStatus {
  name: string;
  reachable: boolean;
  partition_count: number;
  serving_partition_count: number;
  document_count: number;
  lock_count: number;
  deferred_write_count: number;
  conflict_count: number;
  replication: ReplicationSummary;
  clocks: { future_version_count: number | null } | null;
  nodes: NodeStatus[];
}

interface ClusterStatus {
  reported_by: string;
  healthy: boolean;
  alerts: { site: string; message: string }[];
  sites: SiteStatus[];
}
