// A key is up to 250 arbitrary bytes. The API's `key` fields replace bytes that are not UTF-8, so they are not used.
import { createElement } from "./dom.js";
import { formatQuery, formatRoute } from "./routes.js";
import { decodeBase64, decodeUtf8, escapeInvisibleCharacters, formatHex, splitAtDifference } from "./text.js";

const MIN_SHARED_LENGTH_TO_MARK = 32;

/**
 * A conflict's ID starts with its key in Base64.
 * @param {Conflict} conflict
 * @returns {DocumentId}
 */
export function getDocumentId(conflict) {
  return { collection: conflict.collection, key: decodeBase64(conflict.id.split(".")[0]) };
}

/**
 * Returns a different text for each key: backslashes, invisible characters and invalid bytes are escaped.
 * @param {Uint8Array} key
 */
export function formatKey(key) {
  const text = decodeUtf8(key);
  const escapedText =
    text === null
      ? String.fromCharCode(...key).replace(/[^ -~]|\\/g, (_, index) => formatHex(key.slice(index, index + 1), "\\x"))
      : escapeInvisibleCharacters(text.replaceAll("\\", "\\\\"));
  return escapedText.replace(/^ | $/g, "\\u{20}");
}

/**
 * Reverses `formatKey`. A backslash that starts no escape stands for itself.
 * @param {string} text
 */
export function parseKey(text) {
  const tokens = text.matchAll(/\\x([\da-f]{2})|\\u\{(10[\da-f]{4}|[\da-f]{1,5})\}|\\(\\)|./gsu);
  return Uint8Array.from(
    tokens.flatMap(([token, byte, codePoint, backslash]) => {
      const character = codePoint ? String.fromCodePoint(Number.parseInt(codePoint, 16)) : (backslash ?? token);
      return byte ? [Number.parseInt(byte, 16)] : new TextEncoder().encode(character);
    }),
  );
}

/**
 * Shows the whole key, and marks where it differs from the most similar of `otherTexts` if the two look alike.
 * @param {string} text a result of `formatKey`
 * @param {string[]} otherTexts
 */
export function createKeyLabel(text, otherTexts = []) {
  const [prefix, difference, suffix] = otherTexts
    .filter((otherText) => otherText !== text)
    .map((otherText) => splitAtDifference(text, otherText))
    .reduce((closest, parts) => (parts[1].length < closest[1].length ? parts : closest), ["", text, ""]);
  return difference !== "" && prefix.length + suffix.length >= MIN_SHARED_LENGTH_TO_MARK
    ? createElement("code", "key", prefix, createElement("mark", "", difference), suffix)
    : createElement("code", "key", text);
}

/**
 * Returns what follows a key's label: its collection, unless that is the default.
 * @param {{collection?: string}} owner
 */
export function createCollectionLabel({ collection }) {
  return collection ? [createElement("span", "muted collection", ` in ${collection}`)] : [];
}

/**
 * @param {DocumentId} documentId
 * @param {string} suffix follows the key in the path
 */
export function formatDocumentUrl({ collection, key }, suffix = "") {
  const text = decodeUtf8(key);
  // Browsers resolve dot segments even when they are percent-encoded.
  if (text === "." || text === "..") {
    throw new Error(`a browser cannot request this key; use the command line: key=${text}`);
  }
  return `/v1/documents/${encodeKey(key)}${suffix}${collection ? `?${formatQuery({ collection })}` : ""}`;
}

/**
 * Percent-encodes `key` for a URL.
 * @param {Uint8Array} key
 */
export function encodeKey(key) {
  const text = decodeUtf8(key);
  return text === null ? formatHex(key, "%") : encodeURIComponent(text);
}

/** @param {DocumentId} documentId */
export function formatDocumentRoute({ collection, key }) {
  const text = decodeUtf8(key);
  const keyParameter = text === null ? { key_base64: btoa(String.fromCharCode(...key)) } : { key: text };
  return formatRoute("document", { collection, ...keyParameter });
}

/**
 * @param {RouteParameters} parameters
 * @returns {DocumentId}
 */
export function parseDocumentRoute({ collection, key = "", key_base64 }) {
  return { collection, key: key_base64 ? decodeBase64(key_base64) : new TextEncoder().encode(key) };
}
