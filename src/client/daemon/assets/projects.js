// Browses, searches, shares and fetches uploads.
import { callApi, createButton, createElement, createHeading, createNotice, createProgress, describeError, formatMessage, formatSize,
  formatTime, getElement, getFileName, refreshState, renderChanges, renderSections, runAction, setAction, state,
  stateChanges } from "./common.js";
import { pickPath } from "./picker.js";

const MEDIA_NAME = /\.(aac|flac|m4[av]|mkv|mov|mp[34]|ogg|wav|webm)$/i;
const list = getElement("entries");
const root = { name: "All uploads", fetchPage: () => callApi("list-uploads") };
let viewCount = 0;

// An entry of a project follows that project's later links. That of a pasted link or a search does not.
const getLocation = (views, entry) =>
  ({ encoded_location: entry.encoded_location, project_id: entry.project_id ?? "", is_in_project: views.length === 1 || isInProject(views) });

const makeView = (views, entry) => ({
  name: entry.name,
  encodedLocation: entry.encoded_location,
  fetchPage: (encodedFirstName) => callApi("list-entries", { ...getLocation(views, entry), encoded_first_name: encodedFirstName }),
});

async function shareEntry(views, entry) {
  const { link } = await callApi("share-entry", getLocation(views, entry));
  getElement("share-title").textContent = `Share ${entry.name}`;
  getElement("share-link").value = link;
  getElement("share-dialog").showModal();
  getElement("share-link").select();
}

async function fetchEntry(views, entry) {
  const directory = await pickPath(`Choose where to put ${entry.name}`);
  if (!directory) return;
  await callApi("start-download", { ...getLocation(views, entry), encoded_directory: directory.encoded_path });
  await refreshState();
  getElement("downloads").scrollIntoView();
}

// A refusal may be due to a change from elsewhere, so the list is renewed in either case.
async function editProject(views, method, parameters) {
  try {
    const result = await callApi(method, parameters);
    getElement("edit-dialog").close();
    return result;
  } finally {
    await showView(views);
  }
}

async function undoEdit(views, edit) {
  if (!confirm(`Undo ${edit.text}?`)) return;
  const result = await editProject(views.slice(0, 2), "undo-edit", { link: edit.link });
  const notice = result.numbered_path ? ` Its name was in use, so it is now '${result.numbered_path}'.` : "";
  getElement("entry-status").textContent = `Undone: ${edit.text}.${notice}`;
}

function showEditDialog(views, entry) {
  const form = getElement("move-form");
  const location = getLocation(views, entry);
  getElement("edit-dialog").querySelector(".action-error")?.remove();
  getElement("edit-title").textContent = `Move or remove ${entry.name}`;
  form.elements.path.value = [...views.slice(2), entry].map((item) => item.name).join("/");
  setAction(form, () => editProject(views, "move-entry", { ...location, path: form.elements.path.value }));
  setAction(getElement("remove-entry"), () => editProject(views, "remove-entry", location));
  getElement("edit-dialog").showModal();
}

const isInProject = (views) => Boolean(views[1]?.encodedLocation);

function createEntryRow(views, entry) {
  const isFile = entry.type === "file";
  if (entry.type === "symlink") return createElement("li", {}, createElement("span", {}, `${entry.name} (symbolic link)`));
  const href = `${state.account.gateway_url}/${entry.encoded_location}`;
  return createElement("li", {},
    isFile ? createElement("span", {}, entry.name)
      : createButton(entry.name, () => showView([...views, makeView(views, entry)]), "plain"),
    createElement("span", { className: "dim" },
      formatSize(entry.bytes) + (entry.unix_time_s ? ` · ${formatTime(entry.unix_time_s)}` : "")),
    isFile && createElement("a", { className: "button", href, target: "_blank", rel: "noreferrer" },
      MEDIA_NAME.test(entry.name) ? "Play" : "Open"),
    isInProject(views) && createButton("Edit", () => showEditDialog(views, entry)),
    createButton("Share", () => shareEntry(views, entry)),
    createButton("Fetch", () => fetchEntry(views, entry)));
}

// `views` leads from the root to the one to show. A first name continues its list.
async function showView(views, encodedFirstName = "") {
  const number = ++viewCount;
  getElement("entry-status").textContent = "Loading…";
  const page = await views.at(-1).fetchPage(encodedFirstName).finally(() => {
    if (number === viewCount) getElement("entry-status").textContent = "";
  });
  if (number !== viewCount) return;
  const rows = page.entries.map((entry) => createEntryRow(views, entry));
  if (!encodedFirstName) list.replaceChildren();
  const emptyText = page.warnings?.length ? "This list is incomplete, so the item may exist all the same." : "Nothing here.";
  list.append(...rows.length ? rows : [createElement("li", { className: "dim" }, emptyText)]);
  getElement("entry-warnings").textContent = formatMessage(page.warnings?.join("\n"));
  getElement("breadcrumbs").replaceChildren(
    ...views.map((view, index) => createButton(view.name, () => showView(views.slice(0, index + 1)), "plain")));
  setAction(getElement("more-entries"), () => showView(views, page.encoded_next_name)).hidden = !page.encoded_next_name;
  setAction(getElement("undo-edit"), () => undoEdit(views, page.last_edit)).hidden = !isInProject(views) || !page.last_edit;
  if (document.activeElement === document.body) list.focus({ preventScroll: true });
}

export const showProjects = () => runAction(list, () => showView([root]));

function renderDownload(download, details, actions) {
  const { error } = download;
  const progress = !state.connection_error && download.progress;
  const badge = download.progress ? [progress ? "FETCHING" : "UNKNOWN", "neutral"] : error ? ["FAILED", "bad"] : ["FETCHED", "good"];
  renderChanges(details, [download, badge], () => [createHeading(getFileName(download.path), badge),
    createElement("p", { className: "dim" }, download.path), progress && createProgress(progress),
    createNotice(download.warnings.join("\n")), createNotice(describeError(error), "bad")]);
  renderChanges(actions, download.progress ? "Stop" : "Dismiss", (label) => [createButton(label, async () => {
    await callApi("remove-download", { encoded_path: download.encoded_path });
    await refreshState();
  })]);
}

setAction(getElement("search-form"), () => {
  const text = getElement("search-form").elements.text.value.trim();
  list.replaceChildren();
  return showView([root, { name: "Search", fetchPage: () => callApi("find-files", { text }) }]);
});
setAction(getElement("copy-link"), async () => {
  await navigator.clipboard.writeText(getElement("share-link").value);
  getElement("share-dialog").close();
});
stateChanges.addEventListener("change", () =>
  renderSections(getElement("downloads"), state.account?.downloads ?? [], (item) => item.encoded_path, renderDownload));
