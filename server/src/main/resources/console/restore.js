import { fetchLosslessJson, HttpError } from "./api.js";
import { createComparison, createDownloadButtons, createVersionLabel } from "./content.js";
import { fetchCurrentDocument } from "./current-document.js";
import { createButton, createElement } from "./dom.js";
import { formatWrite } from "./format.js";
import { getDocumentId } from "./keys.js";
import { createFailure, Loader } from "./loader.js";

/**
 * @param {Conflict} conflict
 * @param {Metadata | null} metadata
 */
function describeReplacement({ winner }, metadata) {
  if (metadata === null || metadata.deleted) {
    return createElement("p", "", "The restore creates the document at both sites.");
  }
  const isWinner =
    metadata.version.timestamp === winner.version.timestamp && metadata.version.site === winner.version.site;
  const text = `At both sites, the restore replaces ${isWinner ? "the winner" : "a version that is not the winner"}.`;
  return isWinner && winner.body_state === "present"
    ? createElement("p", "", `${text} This record keeps its content.`)
    : createElement("p", "warning", `${text} This record does not keep its content, so download it first.`);
}

/** Compares a loser with the current document, and restores it on the condition that the document is unchanged. */
export class RestorePanel {
  element = createElement("div", "stack restore");
  #loader = new Loader(this.element);
  #conflict;
  #loserContent;

  /**
   * @param {Conflict} conflict
   * @param {Content} loserContent
   */
  constructor(conflict, loserContent) {
    this.#conflict = conflict;
    this.#loserContent = loserContent;
    this.#loader.showContent(this.#createPreviewButton());
  }

  /** @returns {HTMLElement} */
  #createPreviewButton() {
    return createButton("Preview restore", () =>
      this.#loader.loadContent("Reading the current document…", async (signal) =>
        this.#createPreview(await fetchCurrentDocument(getDocumentId(this.#conflict), signal)),
      ),
    );
  }

  /** @param {CurrentDocument} current */
  #createPreview(current) {
    const { metadata, content } = current;
    const comparison = [
      createElement("h3", "", "Restore the loser"),
      createVersionLabel("removed", "Current", metadata === null ? "no document" : formatWrite(metadata), content),
      createVersionLabel("added", "Loser", formatWrite(this.#conflict.loser), null),
      ...createComparison(content, this.#loserContent),
    ];
    if (metadata?.locked) {
      return [...comparison, createFailure("A locked document cannot be restored.", this.#createPreviewButton())];
    }
    if (content.deleted && this.#loserContent.deleted) {
      return [...comparison, createElement("p", "", "There is nothing to restore.")];
    }
    const confirmButton = createButton("Restore the loser", () => this.#restoreLoser(current));
    confirmButton.className = "destructive";
    const cancelButton = createButton("Cancel", () => this.#loader.showContent(this.#createPreviewButton()));
    return [
      ...comparison,
      describeReplacement(this.#conflict, metadata),
      createElement("div", "actions", confirmButton, cancelButton),
    ];
  }

  /**
   * A failed restore offers a new preview instead of a retry, because it may have taken effect.
   * @param {CurrentDocument} current
   */
  async #restoreLoser({ metadata, content }) {
    this.#loader.showContent(createElement("p", "placeholder loading", "Restoring…"));
    try {
      const { version } = await fetchLosslessJson(`/v1/conflicts/${encodeURIComponent(this.#conflict.id)}/restore`, {
        method: "POST",
        headers: { "If-Match": `"${metadata?.cas ?? 0}"` },
      });
      const write = formatWrite({ version, deleted: this.#loserContent.deleted });
      const buttons = createDownloadButtons("replaced", content);
      this.#loader.showContent(
        createElement("p", "ok", `Restored as the ${write}.`),
        createElement("div", "actions", ...(buttons.length === 0 ? [] : ["The replaced version:", ...buttons])),
      );
    } catch (error) {
      const outcome = error instanceof HttpError && error.status < 500 ? "was refused" : "may have taken effect";
      const message = `The restore ${outcome}: ${/** @type {Error} */ (error).message}`;
      this.#loader.showContent(
        createFailure(message, this.#createPreviewButton()),
        ...(metadata === null ? [] : [createVersionLabel("removed", "Previewed", formatWrite(metadata), content)]),
      );
    }
  }
}
