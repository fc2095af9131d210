// Chooses the page, and polls the daemon.
import { refreshBalance } from "./account.js";
import { formatMessage, getElement, refreshState, state, stateChanges } from "./common.js";
import { refreshDrives } from "./offload.js";
import { showProjects } from "./projects.js";
import "./queue.js";
import { showReport } from "./report.js";
import { showStatement } from "./statement.js";
import { refreshTeams, showTeams } from "./teams.js";

const PAGES = new Map([["cards", refreshDrives], ["projects", showProjects], ["report", showReport],
  ["statement", showStatement], ["teams", showTeams], ["account", refreshBalance]]);
let shownPage = null;

function choosePage() {
  if (!state.account) return state.account_error.code === "not_initialized" ? "setup" : null;
  if (state.needs_kit_copy) return "kit";
  return PAGES.has(location.hash.slice(1)) ? location.hash.slice(1) : "cards";
}

function showPage() {
  if (location.hash.startsWith("#token=")) {
    sessionStorage.setItem("token", location.hash.replace("#token=", ""));
    history.replaceState(null, "", "#cards");
  }
  if (!state) return;
  const page = state.connection_error ? shownPage : choosePage();
  getElement("connection-error").textContent = formatMessage(state.connection_error ?? (page ? "" : state.account_error.message));
  if (page === shownPage) return;
  if (PAGES.has(page) && !PAGES.has(shownPage)) refreshTeams();
  shownPage = page;
  for (const element of document.querySelectorAll("main > div")) element.hidden = element.id !== `${page}-page`;
  getElement("navigation").hidden = !PAGES.has(page);
  for (const link of getElement("navigation").children) link.ariaCurrent = link.hash === `#${page}` ? "page" : null;
  document.title = PAGES.has(page) ? `${document.querySelector("[aria-current]").textContent} · Larkspur` : "Larkspur";
  PAGES.get(page)?.();
}

async function repeatRefresh(intervalMs, refresh) {
  for (;;) {
    await refresh().catch(() => {});  // refreshState reports a lost connection.
    await new Promise((resolve) => { setTimeout(resolve, intervalMs); });
  }
}

for (const button of document.querySelectorAll("[data-close]")) button.onclick = () => button.closest("dialog").close();
stateChanges.addEventListener("change", showPage);
addEventListener("hashchange", showPage);
showPage();
repeatRefresh(1000, refreshState);
repeatRefresh(2000, refreshDrives);
repeatRefresh(10_000, async () => document.hidden || refreshBalance());
repeatRefresh(30_000, async () => document.hidden || shownPage !== "teams" || refreshTeams());
