// Splits bodies into lines lazily, so that the lines of a 20 MiB body are never all in memory.
import { decodeUtf8, formatHex } from "./text.js";

const HEX_BYTES_PER_LINE = 16;
const MAX_INDENT_DEPTH = 32;

/** @param {string} text */
function isJson(text) {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}

/**
 * Returns the index after the string literal that starts at `start`.
 * @param {string} json
 * @param {number} start
 */
function findStringEnd(json, start) {
  let index = start + 1;
  while (json[index] !== '"') {
    index += json[index] === "\\" ? 2 : 1;
  }
  return index + 1;
}

/**
 * Indents valid JSON without parsing its numbers, which would round them and hide a difference.
 * @param {string} json
 */
export function* iterateJsonLines(json) {
  let depth = 0;
  let line = "";
  const takeLine = () => {
    const indentedLine = "  ".repeat(Math.min(depth, MAX_INDENT_DEPTH)) + line;
    line = "";
    return indentedLine;
  };
  for (let index = 0; index < json.length;) {
    const token = json[index] === '"' ? json.slice(index, findStringEnd(json, index)) : json[index];
    index += token.length;
    if (token === "}" || token === "]") {
      if (line !== "") {
        yield takeLine();
      }
      depth--;
    }
    line += token === ":" ? ": " : token.trim();
    if (token === "{" || token === "[" || token === ",") {
      yield takeLine();
      depth += Number(token !== ",");
    }
  }
  if (line !== "") {
    yield takeLine();
  }
}

/** @param {string} text */
function* iterateTextLines(text) {
  for (let start = 0; text !== "" && start <= text.length;) {
    const newlineIndex = text.indexOf("\n", start);
    const end = newlineIndex === -1 ? text.length : newlineIndex;
    yield text.slice(start, end);
    start = end + 1;
  }
}

/** @param {Uint8Array} bytes */
function* iterateHexLines(bytes) {
  for (let offset = 0; offset < bytes.length; offset += HEX_BYTES_PER_LINE) {
    yield formatHex(bytes.subarray(offset, offset + HEX_BYTES_PER_LINE), " ").slice(1);
  }
}

/**
 * Returns the lines of each body, in the first format that fits all: indented JSON, UTF-8 text or hexadecimal.
 * @param {Uint8Array[]} bodies
 * @returns {Generator<string, void>[]}
 */
export function splitBodies(bodies, { indentsJson = true } = {}) {
  const texts = bodies.map(decodeUtf8);
  if (!texts.every((text) => text !== null)) {
    return bodies.map(iterateHexLines);
  }
  const usesJson = indentsJson && texts.every((text) => text === "" || isJson(text));
  return texts.map(usesJson ? iterateJsonLines : iterateTextLines);
}
