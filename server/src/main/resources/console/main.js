import { showConflicts } from "./conflicts.js";
import { getElement } from "./dom.js";
import { showDocument } from "./explain.js";
import { pollStatus } from "./overview.js";
import { getRoute } from "./routes.js";

const VIEWS = ["overview", "document", "conflicts"];

function renderRoute() {
  const route = getRoute();
  const view = VIEWS.includes(route.view) ? route.view : "overview";
  const wasVisible = !getElement(`${view}-view`).hidden;
  for (const name of VIEWS) {
    getElement(`${name}-view`).hidden = name !== view;
    getElement(`${name}-link`).ariaCurrent = name === view ? "page" : null;
  }
  document.title = `${getElement(`${view}-link`).textContent} · Twinsite`;
  if (view === "document") {
    showDocument(route.parameters);
  } else if (view === "conflicts") {
    showConflicts(route.parameters, wasVisible);
  }
}

addEventListener("hashchange", renderRoute);
renderRoute();
pollStatus();
