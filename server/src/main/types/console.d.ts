// Types that the console's modules share.

type RouteParameters = Record<string, string | undefined>;

interface DocumentId {
  /** Absent or empty for the default collection. */
  collection?: string;
  key: Uint8Array;
}

/** The replicated content of one version of a document. */
interface Content {
  deleted: boolean;
  body: Uint8Array<ArrayBuffer>;
  flags: number;
  expires_at?: string | undefined;
  attributes: Record<string, unknown>;
}

interface CurrentDocument {
  /** Null if the site holds neither a document nor a tombstone. */
  metadata: Metadata | null;
  content: Content;
}

// TypeScript's library does not declare this yet.
interface JSON {
  rawJSON(text: string): unknown;
}
