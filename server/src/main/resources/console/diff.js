/** @typedef {{kind: "unchanged" | "removed" | "added" | "omitted", text: string}} DiffLine */

// After a difference, this many lines of each side are aligned. A longer insertion gives a valid but longer diff.
const WINDOW_LINE_COUNT = 400;
const CONTEXT_LINE_COUNT = 8;
const MAX_CHANGED_LINE_COUNT = 1000;

/**
 * Returns `lengths`, where `lengths[i][j]` is that of the longest common subsequence of `oldLines[i..]` and
 * `newLines[j..]`.
 * @param {string[]} oldLines
 * @param {string[]} newLines
 */
function computeSubsequenceLengths(oldLines, newLines) {
  const idsByLine = new Map(oldLines.map((line, index) => [line, index]));
  const newIds = newLines.map((line) => idsByLine.get(line) ?? -1);
  const lengths = Array.from({ length: oldLines.length + 1 }, () => new Uint16Array(newLines.length + 1));
  for (let i = oldLines.length - 1; i >= 0; i--) {
    const oldId = idsByLine.get(oldLines[i]);
    for (let j = newLines.length - 1; j >= 0; j--) {
      lengths[i][j] = oldId === newIds[j] ? lengths[i + 1][j + 1] + 1 : Math.max(lengths[i + 1][j], lengths[i][j + 1]);
    }
  }
  return lengths;
}

/**
 * Yields the edits of the first half of the windows, whose second half is lookahead, and removes their lines.
 * @param {string[]} oldWindow
 * @param {string[]} newWindow
 * @returns {Generator<DiffLine>}
 */
function* alignWindows(oldWindow, newWindow) {
  const lengths = computeSubsequenceLengths(oldWindow, newWindow);
  let i = 0;
  let j = 0;
  while (Math.max(i, j) < WINDOW_LINE_COUNT / 2 && (i < oldWindow.length || j < newWindow.length)) {
    if (oldWindow[i] === newWindow[j]) {
      yield { kind: "unchanged", text: oldWindow[i++] };
      j++;
    } else if (lengths[i][j] === 0 && i < oldWindow.length && j < newWindow.length) {
      // Without a common line both sides advance, so that they align again after a long replacement.
      yield { kind: "removed", text: oldWindow[i++] };
      yield { kind: "added", text: newWindow[j++] };
    } else if (j === newWindow.length || (i < oldWindow.length && lengths[i + 1][j] >= lengths[i][j + 1])) {
      yield { kind: "removed", text: oldWindow[i++] };
    } else {
      yield { kind: "added", text: newWindow[j++] };
    }
  }
  oldWindow.splice(0, i);
  newWindow.splice(0, j);
}

/**
 * @param {string[]} lineWindow
 * @param {Iterator<string, void>} lines
 * @param {number} lineCount
 */
function fillWindow(lineWindow, lines, lineCount) {
  for (let next; lineWindow.length < lineCount && !(next = lines.next()).done;) {
    lineWindow.push(next.value);
  }
}

/**
 * Yields an edit script in linear time and constant memory.
 * @param {Iterator<string, void>} oldLines
 * @param {Iterator<string, void>} newLines
 * @returns {Generator<DiffLine>}
 */
function* iterateEdits(oldLines, newLines) {
  /** @type {string[][]} */
  const [oldWindow, newWindow] = [[], []];
  for (;;) {
    fillWindow(oldWindow, oldLines, 1);
    fillWindow(newWindow, newLines, 1);
    if (oldWindow[0] !== newWindow[0]) {
      fillWindow(oldWindow, oldLines, WINDOW_LINE_COUNT);
      fillWindow(newWindow, newLines, WINDOW_LINE_COUNT);
      yield* alignWindows(oldWindow, newWindow);
    } else if (oldWindow.length === 0) {
      return;
    } else {
      yield { kind: "unchanged", text: oldWindow[0] };
      oldWindow.shift();
      newWindow.shift();
    }
  }
}

/**
 * Compares all lines, and returns the changed ones with their context. A line of kind `omitted` describes each gap.
 * @param {Iterator<string, void>} oldLines
 * @param {Iterator<string, void>} newLines
 */
export function diffLines(oldLines, newLines) {
  /** @type {DiffLine[]} */
  const lines = [];
  let changedCount = 0;
  let runLength = 0;
  // A run of unchanged lines keeps its first and its last CONTEXT_LINE_COUNT lines.
  const finishRun = () => {
    const omittedCount = runLength - 2 * CONTEXT_LINE_COUNT;
    if (omittedCount > 0) {
      const text = `${omittedCount.toLocaleString("en")} identical ${omittedCount === 1 ? "line" : "lines"}`;
      lines.splice(-CONTEXT_LINE_COUNT, 0, { kind: "omitted", text });
    }
    runLength = 0;
  };
  for (const line of iterateEdits(oldLines, newLines)) {
    if (line.kind !== "unchanged") {
      finishRun();
      if (++changedCount > MAX_CHANGED_LINE_COUNT) {
        lines.push({ kind: "omitted", text: "More differences follow. Download both versions to compare them." });
        break;
      }
    } else if (++runLength > 2 * CONTEXT_LINE_COUNT) {
      lines.splice(-CONTEXT_LINE_COUNT, 1);
    }
    lines.push(line);
  }
  finishRun();
  return lines;
}
