// Characters that are invisible, look like a space, or reorder the text around them.
const INVISIBLE_CHARACTER = /(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;

/** @param {string} text */
export function escapeInvisibleCharacters(text) {
  return text.replace(INVISIBLE_CHARACTER, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}

/**
 * Returns null if `bytes` is not UTF-8. A byte order mark is kept.
 * @param {Uint8Array} bytes
 */
export function decodeUtf8(bytes) {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    return null;
  }
}

/** @param {string} text in the standard or the URL-safe alphabet */
export function decodeBase64(text) {
  const characters = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  return new Uint8Array(characters.length).map((_, index) => characters.charCodeAt(index));
}

const HEX_BYTES = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

/**
 * @param {Uint8Array} bytes
 * @param {string} prefix precedes each byte
 */
export function formatHex(bytes, prefix) {
  return bytes.reduce((text, byte) => text + prefix + HEX_BYTES[byte], "");
}

/**
 * Splits `text` into the prefix that it shares with `otherText`, the differing part, and the shared suffix.
 * @param {string} text
 * @param {string} otherText
 */
export function splitAtDifference(text, otherText) {
  const maxLength = Math.min(text.length, otherText.length);
  let start = 0;
  while (start < maxLength && text[start] === otherText[start]) {
    start++;
  }
  let suffixLength = 0;
  while (start + suffixLength < maxLength && text.at(-1 - suffixLength) === otherText.at(-1 - suffixLength)) {
    suffixLength++;
  }
  let end = text.length - suffixLength;
  // Neither boundary may split a surrogate pair.
  start -= Number((text.codePointAt(start - 1) ?? 0) > 0xffff);
  end += Number((text.codePointAt(end - 1) ?? 0) > 0xffff);
  return [text.slice(0, start), text.slice(start, end), text.slice(end)];
}
