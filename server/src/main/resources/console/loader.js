import { createButton, createElement } from "./dom.js";

/** Shows the loading state, the result or the error of the latest request in one container. */
export class Loader {
  #container;
  #controller = new AbortController();

  /** @param {HTMLElement} container */
  constructor(container) {
    this.#container = container;
    container.tabIndex = -1;
  }

  /**
   * Aborts the pending request, whose result is then never shown.
   * @param {...Node} nodes
   */
  showContent(...nodes) {
    this.#controller.abort();
    // Removing the focused button would otherwise move the focus to the start of the page.
    if (this.#container.contains(document.activeElement)) {
      this.#container.focus({ preventScroll: true });
    }
    this.#container.replaceChildren(...nodes);
  }

  /**
   * @param {string} loadingText
   * @param {(signal: AbortSignal) => Promise<Node[]>} fetchContent
   */
  async loadContent(loadingText, fetchContent) {
    const indicator = createElement("p", "placeholder loading", loadingText);
    indicator.role = "status";
    this.showContent(indicator);
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const nodes = await fetchContent(signal).catch((error) => {
      const retryButton = createButton("Retry", () => this.loadContent(loadingText, fetchContent));
      return [createFailure(error.message, retryButton)];
    });
    if (!signal.aborted) {
      this.showContent(...nodes);
    }
  }
}

/**
 * @param {string} message
 * @param {HTMLElement} retryButton
 */
export function createFailure(message, retryButton) {
  const failure = createElement("div", "failure", createElement("p", "error", message), retryButton);
  failure.role = "alert";
  return failure;
}
