import { createOrderedObject, fetchLosslessJson, fetchResource, HttpError } from "./api.js";
import { formatDocumentUrl } from "./keys.js";

/** @type {Content} */
export const DELETED_CONTENT = { deleted: true, body: new Uint8Array(), flags: 0, attributes: {} };

/**
 * @param {DocumentId} documentId
 * @param {AbortSignal} signal
 * @returns {Promise<Metadata | null>}
 */
async function fetchMetadata(documentId, signal) {
  try {
    return await fetchLosslessJson(formatDocumentUrl(documentId, "/metadata"), { signal });
  } catch (error) {
    if (error instanceof HttpError && error.status === 404) {
      return null;
    }
    throw error;
  }
}

/**
 * Reads one version of a document at this node's site. `content` omits site-local attributes.
 * @param {DocumentId} documentId
 * @param {AbortSignal} signal
 * @returns {Promise<CurrentDocument>}
 */
export async function fetchCurrentDocument(documentId, signal) {
  const metadata = await fetchMetadata(documentId, signal);
  if (metadata === null || metadata.deleted) {
    return { metadata, content: DELETED_CONTENT };
  }
  const response = await fetchResource(formatDocumentUrl(documentId), { signal, cache: "no-store" });
  const body = new Uint8Array(await response.arrayBuffer());
  // If-Match cannot tie the body to `metadata`, because every locked version has the same ETag.
  const laterMetadata = await fetchMetadata(documentId, signal);
  if (JSON.stringify(laterMetadata?.version) !== JSON.stringify(metadata.version)) {
    throw new Error("the document changed while it was read");
  }
  const attributes = createOrderedObject(Object.entries(metadata.attributes).filter(([name]) => !name.startsWith("_")));
  const flags = Number(response.headers.get("Document-Flags"));
  return { metadata, content: { deleted: false, body, flags, expires_at: metadata.expires_at, attributes } };
}
