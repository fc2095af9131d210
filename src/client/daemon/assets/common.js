// Calls to the daemon, formatting and elements. Text reaches the document only as text nodes.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

// The last response of get-state, with `connection_error` if a later request has failed.
export let state = null;
export const stateChanges = new EventTarget();

// An argument whose name starts with "encoded_" is already percent-encoded, because a file's name
// can have any bytes. The items of a list get the names NAME0, NAME1 and so on.
function encodeArgument([name, value]) {
  if (Array.isArray(value)) return value.flatMap((item, index) => encodeArgument([name + index, item]));
  if (name.startsWith("encoded_")) return `${name.replace("encoded_", "")}=${value}`;
  return `${name}=${encodeURIComponent(value)}`;
}

// The team for which the pages act, or null for the own account.
export const team = JSON.parse(sessionStorage.getItem("team"));

const EXCLUSION_FIELD = "“Files to leave out” under More options";
// The library words its advice for the command line.
const ADVICE_FOR_PAGES = [
  [/; the output path names the new .* an existing one$/s, "; choose another folder"],
  [/--exclude leaves a path out/g, `${EXCLUSION_FIELD} leaves a path out`],
  [/(and|or|then) --exclude (it|the \w+)/g, `$1 add $2 to ${EXCLUSION_FIELD}`],
  [/with --trust-cache/g, "with “Trust the cache of a file server” under More options"],
  [/^--kit-copy '/, "the kit's location '"],
  [/; name a new file$/, "; choose another folder"],
  [/not JSON in UTF-8: \[json\.exception.*/s, "this is not a network file; choose the network.json of your collective"],
  [/`larkspur undo` or `larkspur put` of the source lists them again/g, "undo that under Projects, or save the card again"],
];

// Only a first word of plain letters gets a capital, because a path must not change.
export const formatMessage = (text) => ADVICE_FOR_PAGES
  .reduce((result, [pattern, advice]) => result.replace(pattern, advice), text ?? "")
  .replace(/^[a-z](?=[a-z]* )/gm, (letter) => letter.toUpperCase());

export const describeError = (error) => error && (["unavailable", "network_unreachable"].includes(error.code)
  ? `The nodes do not answer, so try again later. Details: ${error.message}` : error.message);

export async function callApi(method, parameters = {}, signal = undefined) {
  const response = await fetch(`/api/${method}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    body: Object.entries({ team: team?.account ?? "", ...parameters }).flatMap(encodeArgument).join("&"),
    signal,
  }).catch(() => null);
  if (!response || response.status === 401) {
    throw new Error("This page has lost its connection to Larkspur, so it may be out of date. " +
      "Open Larkspur again, or run `larkspur ui`.");
  }
  const result = await response.json();
  if (!response.ok) throw new Error(describeError(result.error), { cause: result.error?.code });
  return result;
}

// SAFE TO ERASE can end at any time, so it is not shown while an answer is overdue.
function hideSafeLabels() {
  if (!state?.jobs) return;
  state = { ...state, jobs: state.jobs.map((job) => ({ ...job, safe_to_erase: false })) };
  stateChanges.dispatchEvent(new Event("change"));
}

export async function refreshState() {
  const timer = setTimeout(hideSafeLabels, 2000);
  state = await callApi("get-state", {}, AbortSignal.timeout(15_000))
    .catch((error) => ({ ...state, connection_error: error.message }));
  clearTimeout(timer);
  stateChanges.dispatchEvent(new Event("change"));
}

// Runs `action`, and shows its error at the end of the section or dialog that contains `element`.
export async function runAction(element, action) {
  const container = element.closest("section, dialog");
  container.querySelector(":scope > .action-error")?.remove();
  element.ariaBusy = "true";
  try {
    await action();
  } catch (error) {
    const notice = Object.assign(createNotice(error.message, "bad action-error"), { role: "alert" });
    container.append(notice);
    notice.scrollIntoView({ block: "nearest" });
  } finally {
    element.ariaBusy = null;
  }
}

// Sets the action of a button or form. It does not run twice at once, or for a double click.
export function setAction(element, action) {
  element[element.tagName === "FORM" ? "onsubmit" : "onclick"] = (event) => {
    event.preventDefault();
    if (!element.ariaBusy && !(event.detail > 1)) runAction(element, action);
  };
  return element;
}

export const createButton = (label, action, className = "") =>
  setAction(createElement("button", { type: "button", className }, label), action);

// Replaces the children of `element` unless `value` is unchanged, so that the focus stays.
const renderedValues = new WeakMap();
export function renderChanges(element, value, createChildren) {
  const text = JSON.stringify(value);
  if (renderedValues.get(element) === text) return;
  renderedValues.set(element, text);
  const hadFocus = element.contains(document.activeElement);
  element.replaceChildren(...createChildren(value).filter(Boolean));
  if (hadFocus) element.querySelector("button")?.focus();
}

// Gives `container` one section for each of `items`, with a part for its details and one for its buttons.
export function renderSections(container, items, getKey, renderItem) {
  const keys = items.map(getKey);
  for (const section of [...container.children]) if (!keys.includes(section.dataset.key)) section.remove();
  const sections = new Map([...container.children].map((section) => [section.dataset.key, section]));
  items.forEach((item, index) => {
    const section = sections.get(keys[index]) ??
      createElement("section", {}, createElement("div"), createElement("div", { className: "row actions" }));
    section.dataset.key = keys[index];
    if (container.children[index] !== section) container.insertBefore(section, container.children[index] ?? null);
    renderItem(item, ...section.children);
  });
}

// A narrow screen stacks the cells of each row, so each cell carries the heading of its column.
export function replaceRows(tableBody, rows) {
  const headings = [...tableBody.closest("table").querySelectorAll("th")].map((cell) => cell.textContent);
  tableBody.replaceChildren();
  for (const row of rows) {
    for (const cell of row.cells) cell.dataset.heading = headings[cell.cellIndex];
    tableBody.append(row);
  }
}

export const createNotice = (text, className = "") => createElement("p", { className: `notice ${className}` }, formatMessage(text));

export function createHeading(title, [badge, className]) {
  return createElement("div", { className: "row spread" },
    createElement("h2", {}, title), createElement("span", { className: `badge ${className}` }, badge));
}

const BOTTLENECKS = {
  link: "the internet link",
  bwlimit: "the bandwidth limit",
  source: "reading the source",
  output: "writing the output",
  cpu: "this machine's processor",
  memory: "this machine's memory",
  router: "the router's connection limit",
  nodes: "the nodes",
  ledger: "the ledger",
};

export function createProgress(progress) {
  const formatUnits = progress.unit === "bytes" ? formatSize : (count) => formatCount(count, "chunk");
  const parts = [progress.phase.replace(/^./, (letter) => letter.toUpperCase())];
  if (progress.total) parts.push(`${formatUnits(progress.completed)} of ${formatUnits(progress.total)}`);
  if (progress.rate_per_s) parts.push(`${formatUnits(progress.rate_per_s)}/s`);
  if (progress.remaining_s !== null) parts.push(`${formatDuration(progress.remaining_s)} left`);
  if (progress.bottleneck && !progress.delay) parts.push(`limited by ${BOTTLENECKS[progress.bottleneck]}`);
  const range = progress.total ? { max: progress.total, value: progress.completed } : {};
  return createElement("div", {}, createElement("progress", { ariaLabel: progress.phase, ...range }),
    createElement("p", {}, parts.join(" · ")), createNotice(progress.delay?.message));
}

export const readProjectPath = (form) => form.elements.into.value.split("/").map((name) => name.trim()).join("/");
export const getFileName = (path) => path.split(/[/\\]/).findLast(Boolean) ?? path;
export const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (unixTimeS) =>
  new Date(unixTimeS * 1000).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

export function formatSize(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  if (exponent === 0) return `${byteCount} B`;
  return `${(byteCount / 1024 ** exponent).toFixed(1)} ${"KMGTPE"[exponent - 1]}iB`;
}

export function formatDuration(seconds) {
  const minutes = Math.round(seconds / 60);
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return seconds >= 60 ? `${minutes} min` : `${Math.round(seconds)} s`;
}

// The pages show amounts in the currency, so a typed number is in it too.
export const addCurrency = (text) => (/^[\d\s.,]+$/.test(text) ? `${state.account.currency.code} ${text}` : text).trim();

// An amount below one cent keeps two significant digits.
export function formatAmount(amount) {
  const { code, unit_count: unitCount } = state.account.currency;
  if (!code) return formatCount(amount, "unit");
  const value = amount / unitCount;
  const digits = value !== 0 && Math.abs(value) < 0.01 ? { maximumSignificantDigits: 2 }
    : { minimumFractionDigits: 2, maximumFractionDigits: 2 };
  return `${code} ${value.toLocaleString([], digits)}`;
}
