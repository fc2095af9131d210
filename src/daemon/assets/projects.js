// Browses, searches, shares and fetches uploads.
import { callApi, createButton, createElement, createHeading, createNotice, createProgress, formatSize,
  formatTime, getElement, getFileName, refreshState, renderChanges, renderSections, runAction, setAction, state,
  stateChanges } from "./common.js";
import { pickPath } from "./picker.js";

const MEDIA_NAME = /\.(aac|flac|m4[av]|mkv|mov|mp[34]|ogg|wav|webm)$/i;
const list = getElement("entries");
const root = { name: "All uploads", fetchPage: () => callApi("list-uploads") };
let viewCount = 0;

const makeView = (entry) => ({
  name: entry.name,
  encodedLocation: entry.encoded_location,
  fetchPage: (encodedFirstName) =>
    callApi("list-entries", { encoded_location: entry.encoded_location, encoded_first_name: encodedFirstName }),
});

async function shareEntry(entry) {
  const { link } = await callApi("share-entry", { encoded_location: entry.encoded_location });
  getElement("share-title").textContent = `Share ${entry.name}`;
  getElement("share-link").value = link;
  getElement("share-dialog").showModal();
  getElement("share-link").select();
}

async function fetchEntry(entry) {
  const directory = await pickPath(`Choose where to put ${entry.name}`);
  if (!directory) return;
  await callApi("start-download", { encoded_location: entry.encoded_location, encoded_directory: directory.encoded_path });
  await refreshState();
  getElement("downloads").scrollIntoView();
}

// The project gets a new link, under which `views` are then shown.
async function editProject(views, method, parameters) {
  const { link } = await callApi(method, parameters);
  getElement("edit-dialog").close();
  await showView([root, ...views.slice(1).map((view) =>
    makeView({ name: view.name, encoded_location: view.encodedLocation.replace(/^[^/]*/, link) }))]);
}

function showEditDialog(views, entry) {
  const form = getElement("move-form");
  const { encoded_location } = entry;
  getElement("edit-title").textContent = `Move or remove ${entry.name}`;
  form.elements.path.value = [...views.slice(2), entry].map((item) => item.name).join("/");
  setAction(form, () => editProject(views, "move-entry",
    { encoded_location, destination: `${views[1].encodedLocation}/${form.elements.path.value}` }));
  setAction(getElement("remove-entry"), () => editProject(views, "remove-entry", { encoded_location }));
  getElement("edit-dialog").showModal();
}

const isInProject = (views) => Boolean(views[1]?.encodedLocation);

function createEntryRow(views, entry) {
  const isFile = entry.type === "file";
  if (entry.type === "symlink") return createElement("li", {}, createElement("span", {}, `${entry.name} (symbolic link)`));
  const href = `${state.account.gateway_url}/${entry.encoded_location}`;
  return createElement("li", {},
    isFile ? createElement("span", {}, entry.name)
      : createButton(entry.name, () => showView([...views, makeView(entry)]), "plain"),
    createElement("span", { className: "dim" },
      formatSize(entry.bytes) + (entry.unix_time_s ? ` · ${formatTime(entry.unix_time_s)}` : "")),
    isFile && createElement("a", { className: "button", href, target: "_blank", rel: "noreferrer" },
      MEDIA_NAME.test(entry.name) ? "Play" : "Open"),
    isInProject(views) && createButton("Edit", () => showEditDialog(views, entry)),
    createButton("Share", () => shareEntry(entry)),
    createButton("Fetch", () => fetchEntry(entry)));
}

// `views` leads from the root to the one to show. A first name continues its list.
async function showView(views, encodedFirstName = "") {
  const number = ++viewCount;
  const page = await views.at(-1).fetchPage(encodedFirstName);
  if (number !== viewCount) return;
  const rows = page.entries.map((entry) => createEntryRow(views, entry));
  if (!encodedFirstName) list.replaceChildren();
  list.append(...rows.length ? rows : [createElement("li", { className: "dim" }, "Nothing here.")]);
  getElement("entry-warnings").textContent = page.warnings?.join("\n") ?? "";
  getElement("breadcrumbs").replaceChildren(
    ...views.map((view, index) => createButton(view.name, () => showView(views.slice(0, index + 1)), "plain")));
  setAction(getElement("more-entries"), () => showView(views, page.encoded_next_name)).hidden = !page.encoded_next_name;
  setAction(getElement("undo-edit"), () => editProject(views.slice(0, 2), "undo-edit", { link: views[1].encodedLocation }))
    .hidden = !isInProject(views);
  if (document.activeElement === document.body) list.focus({ preventScroll: true });
}

export const showProjects = () => runAction(list, () => showView([root]));

function renderDownload(download, details, actions) {
  const { progress, error } = download;
  const badge = progress ? ["FETCHING", "neutral"] : error ? ["FAILED", "bad"] : ["FETCHED", "good"];
  renderChanges(details, download, () => [createHeading(getFileName(download.path), badge),
    createElement("p", { className: "dim" }, download.path), progress && createProgress(progress),
    createNotice(download.warnings.join("\n")), createNotice(error?.message, "bad")]);
  renderChanges(actions, progress ? "Stop" : "Dismiss", (label) => [createButton(label, async () => {
    await callApi("remove-download", { encoded_path: download.encoded_path });
    await refreshState();
  })]);
}

setAction(getElement("search-form"), () => {
  const text = getElement("search-form").elements.text.value.trim();
  return showView([root, { name: "Search", fetchPage: () => callApi("find-files", { text }) }]);
});
setAction(getElement("copy-link"), async () => {
  await navigator.clipboard.writeText(getElement("share-link").value);
  getElement("share-dialog").close();
});
stateChanges.addEventListener("change", () =>
  renderSections(getElement("downloads"), state.account?.downloads ?? [], (item) => item.encoded_path, renderDownload));
