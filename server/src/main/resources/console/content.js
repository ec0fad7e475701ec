// Shows and compares the content of document versions: existence, flags, attributes and body.
import { iterateJsonLines, splitBodies } from "./body-lines.js";
import { diffLines } from "./diff.js";
import { createButton, createElement } from "./dom.js";
import { formatBytes } from "./format.js";
import { escapeInvisibleCharacters, splitAtDifference } from "./text.js";

/** @import {DiffLine} from "./diff.js" */

const TAG_NAMES = { unchanged: "span", removed: "del", added: "ins", omitted: "em" };
const MAX_TEXT_LENGTH = 400;
const MAX_PREVIEW_LINE_COUNT = 200;

/** @param {string} text */
function escapeText(text) {
  // Stored text must not look like the escape of an invisible character.
  return escapeInvisibleCharacters(text.replaceAll("\\u{", "\\u{5c}u{"));
}

/** @param {string} text */
function abbreviateText(text) {
  if (text.length <= MAX_TEXT_LENGTH) {
    return [escapeText(text)];
  }
  const keptLength = MAX_TEXT_LENGTH / 4;
  // Neither boundary may split a surrogate pair.
  const [start, end] = [keptLength, text.length - keptLength].map(
    (index) => index + Number((text.codePointAt(index - 1) ?? 0) > 0xffff),
  );
  const button = createButton(`Show ${(end - start).toLocaleString("en")} characters`, () =>
    button.replaceWith(escapeText(text.slice(start, end))),
  );
  return [escapeText(text.slice(0, start)), button, escapeText(text.slice(end))];
}

/**
 * @param {DiffLine} line
 * @param {DiffLine} [counterpart] the line that replaces `line`, or that it replaces
 */
function createLine({ kind, text }, counterpart) {
  if (counterpart === undefined) {
    return createElement(TAG_NAMES[kind], "", ...abbreviateText(text));
  }
  const [prefix, difference, suffix] = splitAtDifference(text, counterpart.text).map(abbreviateText);
  return createElement(TAG_NAMES[kind], "", ...prefix, createElement("mark", "", ...difference), ...suffix);
}

/**
 * @param {string} title
 * @param {DiffLine[]} lines
 */
function createSection(title, lines) {
  const counterparts = new Map();
  let unpairedLines = [];
  for (const line of lines) {
    if (line.kind === "removed") {
      unpairedLines.push(line);
    } else if (line.kind === "added" && unpairedLines.length > 0) {
      const removedLine = unpairedLines.shift();
      counterparts.set(line, removedLine).set(removedLine, line);
    } else {
      unpairedLines = [];
    }
  }
  const elements = lines.map((line) => createLine(line, counterparts.get(line)));
  return lines.length === 0 ? [] : [createElement("h4", "", title), createElement("pre", "diff", ...elements)];
}

/** @param {DiffLine[]} lines */
function hasChanges(lines) {
  return lines.some(({ kind }) => kind === "removed" || kind === "added");
}

/** @param {Content} content */
function iterateFlagLines({ deleted, flags }) {
  return (deleted ? [] : [`0x${flags.toString(16).padStart(8, "0")}`]).values();
}

/** @param {Content} content */
function iterateExpiryLines({ expires_at }) {
  return (expires_at === undefined ? [] : [expires_at]).values();
}

/** @param {Content} content */
function iterateAttributeLines({ attributes }) {
  return iterateJsonLines(Object.keys(attributes).length === 0 ? "" : JSON.stringify(attributes));
}

/**
 * @param {Uint8Array} oldBody
 * @param {Uint8Array} newBody
 */
function diffBodies(oldBody, newBody) {
  const [oldLines, newLines] = splitBodies([oldBody, newBody]);
  const lines = diffLines(oldLines, newLines);
  if (
    hasChanges(lines) ||
    (oldBody.length === newBody.length && oldBody.every((byte, index) => byte === newBody[index]))
  ) {
    return lines;
  }
  // Indentation has hidden a difference in whitespace.
  const [oldTextLines, newTextLines] = splitBodies([oldBody, newBody], { indentsJson: false });
  return diffLines(oldTextLines, newTextLines);
}

/**
 * Returns a sentence that names the differing parts, and a diff of each part.
 * @param {Content} oldContent
 * @param {Content} newContent
 */
export function createComparison(oldContent, newContent) {
  const parts = Object.entries({
    Flags: diffLines(iterateFlagLines(oldContent), iterateFlagLines(newContent)),
    Expiry: diffLines(iterateExpiryLines(oldContent), iterateExpiryLines(newContent)),
    Attributes: diffLines(iterateAttributeLines(oldContent), iterateAttributeLines(newContent)),
    Body: diffBodies(oldContent.body, newContent.body),
  });
  const differingNames = parts.filter(([, lines]) => hasChanges(lines)).map(([title]) => title.toLowerCase());
  let summary = "The flags, attributes and body are identical.";
  if (oldContent.deleted || newContent.deleted) {
    summary = oldContent.deleted === newContent.deleted ? "Both versions are deletes." : "One version is a delete.";
  } else if (differingNames.length > 0) {
    summary = `The versions differ in ${new Intl.ListFormat("en-GB").format(differingNames)}.`;
  }
  return [
    createElement("p", "comparison-summary", summary),
    ...parts.flatMap(([title, lines]) => (title === "Body" || hasChanges(lines) ? createSection(title, lines) : [])),
  ];
}

/**
 * Shows the first lines of each part of one version.
 * @param {Content} content
 */
export function createPreview(content) {
  const parts = {
    Flags: iterateFlagLines(content),
    Expiry: iterateExpiryLines(content),
    Attributes: iterateAttributeLines(content),
    Body: splitBodies([content.body])[0],
  };
  return Object.entries(parts).flatMap(([title, texts]) => {
    /** @type {DiffLine[]} */
    const lines = Array.from(texts.take(MAX_PREVIEW_LINE_COUNT), (text) => ({ kind: "unchanged", text }));
    if (lines.length === MAX_PREVIEW_LINE_COUNT) {
      lines.splice(-1, 1, { kind: "omitted", text: "The download has the remaining lines." });
    }
    return createSection(title, lines);
  });
}

/**
 * @param {string} label
 * @param {string} fileName
 * @param {BlobPart} data
 */
function createDownloadButton(label, fileName, data) {
  const button = createButton(label, () => {
    // With this type, a browser never renders the data as a page of the console's origin.
    const href = URL.createObjectURL(new Blob([data], { type: "application/octet-stream" }));
    Object.assign(document.createElement("a"), { href, download: fileName }).click();
    URL.revokeObjectURL(href);
  });
  button.className = "download";
  return button;
}

/**
 * @param {string} name the stem of the file names
 * @param {Content} content
 */
export function createDownloadButtons(name, { deleted, body, flags, attributes }) {
  if (deleted) {
    return [];
  }
  return [
    createDownloadButton(`Download body (${formatBytes(body.length)})`, `${name}.body`, body),
    createDownloadButton("Download flags and attributes", `${name}.json`, JSON.stringify({ flags, attributes })),
  ];
}

/**
 * Describes one side of a comparison.
 * @param {"removed" | "added"} kind
 * @param {string} name
 * @param {string} description
 * @param {Content | null} content
 */
export function createVersionLabel(kind, name, description, content) {
  const buttons = content === null ? [] : createDownloadButtons(name.toLowerCase(), content);
  return createElement("div", "actions", createElement("p", kind, `${name}: ${description}`), ...buttons);
}
