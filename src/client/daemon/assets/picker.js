// A dialog that chooses a path of the daemon's computer. A browser's own picker reveals no path.
import { callApi, createButton, createElement, getElement, runAction, setAction } from "./common.js";

const dialog = getElement("picker");
const form = getElement("picker-form");
const list = getElement("picker-entries");

// Resolves to an object with `name`, `path` and `encoded_path`, or to null if the user cancels.
export function pickPath(title, isFile = false) {
  let current = null;
  let choice = null;
  const fetchEntry = (encodedPath) => callApi("list-directory", { encoded_path: encodedPath, includes_files: isFile });
  const createEntryButton = (entry, label, className) => createButton(label, async () => {
    showEntry(await fetchEntry(entry.encoded_path), isFile);
    list.focus();
  }, className);

  function showEntry(entry, mayChoose) {
    if (mayChoose && entry.is_directory !== isFile) {
      choice = entry;
      dialog.close();
      return;
    }
    if (!entry.is_directory) throw new Error(`${entry.path} is not a folder.`);
    current = entry;
    form.elements.path.value = entry.path;
    const rows = [createEntryButton(entry.parent, "↑ Parent folder", "plain"),
      ...entry.entries.map((child) => createEntryButton(child, child.name + (child.is_directory ? "/" : ""), "plain"))];
    if (entry.is_truncated) rows.push("This folder has more entries. Type the path of any other.");
    list.replaceChildren(...rows.map((row) => createElement("li", {}, row)));
  }

  setAction(form, async () => {
    // A file manager's "Copy as path" adds quotation marks.
    const text = form.elements.path.value.replace(/^"(.*)"$/, "$1");
    showEntry(await fetchEntry(text === current?.path ? current.encoded_path : encodeURIComponent(text)), true);
  });
  getElement("picker-title").textContent = title;
  runAction(list, async () => {
    const { drives } = await callApi("list-drives");
    getElement("picker-drives").replaceChildren(
      ...[{ name: "Home", encoded_path: "" }, ...drives].map((drive) => createEntryButton(drive, drive.name)));
    showEntry(await fetchEntry(""), false);
  }).then(() => {
    dialog.showModal();
    form.elements.path.select();
  });
  return new Promise((resolve) => { dialog.onclose = () => resolve(choice); });
}
