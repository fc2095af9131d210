// Adds a card to the queue, after showing its cost.
import { callApi, createButton, createElement, formatAmount, formatCount, formatMessage, formatSize, getElement, readProjectPath,
  refreshState, renderChanges, runAction, setAction, team } from "./common.js";
import { pickPath } from "./picker.js";

const MAX_COPY_COUNT = 3;
const ESTIMATE_DELAY_MS = 400;
const form = getElement("offload-form");
let source = null;
let estimateCount = 0;
let estimateTimer = null;
// The next card usually goes to the same drives.
let copyDirectories = [];

export async function refreshDrives() {
  renderChanges(getElement("drives"), (await callApi("list-drives")).drives, (drives) => drives.length
    ? drives.map((drive) => createButton(drive.name || drive.path, () => openDialog(drive), "primary"))
    : [createElement("span", { className: "dim" }, "No card is mounted.")]);
}

const getSourceArguments = () => ({
  encoded_path: source.encoded_path,
  exclude: form.elements.exclude.value.split("\n").map((line) => line.trim()).filter(Boolean),
});

function renderCopies() {
  getElement("add-copy").disabled = copyDirectories.length >= MAX_COPY_COUNT;
  renderChanges(getElement("copy-directories"), copyDirectories, () => copyDirectories.map((directory) =>
    createElement("li", {}, createElement("span", {}, `Copy to ${directory.path}`), createButton("Remove", () => {
      copyDirectories = copyDirectories.filter((other) => other !== directory);
      renderCopies();
    }))));
}

async function showEstimate() {
  const number = ++estimateCount;
  const [estimate, { remaining_budget: budget }] = await Promise.all([
    callApi("estimate-job", getSourceArguments()).catch((error) => error),
    team ? callApi("get-balance").catch(() => ({})) : {}]);
  if (number !== estimateCount) return;
  getElement("estimate").textContent = "";
  getElement("estimate-warnings").textContent = "";
  if (estimate instanceof Error) throw estimate;
  const { warnings, cost, balance } = estimate;
  if (estimate.skipped_count) warnings.push(`${formatCount(estimate.skipped_count, "path")} will NOT be saved.`);
  if (estimate.cost_error) warnings.push(`The cost is unknown, because ${estimate.cost_error.message}`);
  if (cost > balance) warnings.push("If the balance is too low, the upload waits for a deposit. See Account.");
  if (cost > (budget ?? Infinity)) {
    warnings.push(`Only ${formatAmount(budget)} of your budget is left. If that is too little, the upload fails ` +
      "until an owner raises it.");
  }
  getElement("estimate").textContent = `${formatCount(estimate.file_count, "file")}, ${formatSize(estimate.bytes)}.` +
    (cost === null ? "" : ` Saving them costs about ${formatAmount(cost)}, once. ` +
      `${team ? "The team's" : "Your own"} balance is ${formatAmount(balance)}.`);
  getElement("estimate-warnings").textContent = formatMessage(warnings.join("\n"));
  getElement("start-job").disabled = false;
}

function openDialog(directory) {
  source = directory;
  // An exclusion must not carry over to another card unseen.
  form.elements.exclude.value = "";
  form.elements.trusts_cache.checked = false;
  getElement("offload-title").textContent = `Save ${directory.name || directory.path}` +
    (team ? ` for team ${team.name}` : "");
  getElement("start-job").disabled = true;
  getElement("estimate").textContent = "Estimating the cost…";
  getElement("estimate-warnings").textContent = "";
  getElement("offload-dialog").showModal();
  runAction(getElement("estimate"), showEstimate);
}

// A change event would come with the click on Start, and must not disable or move that button.
form.elements.exclude.oninput = () => {
  clearTimeout(estimateTimer);
  estimateTimer = setTimeout(() => runAction(getElement("estimate"), showEstimate), ESTIMATE_DELAY_MS);
};
setAction(getElement("choose-source"), async () => {
  const directory = await pickPath("Choose the folder to save");
  if (directory) openDialog(directory);
});
setAction(getElement("add-copy"), async () => {
  const directory = await pickPath("Choose the folder for the copy");
  if (directory) copyDirectories.push({ path: directory.path, encoded_path: directory.encoded_path });
  renderCopies();
});
setAction(form, async () => {
  clearTimeout(estimateTimer);
  await callApi("add-job", {
    ...getSourceArguments(),
    into: readProjectPath(form),
    encoded_copy_to: copyDirectories.map((directory) => directory.encoded_path),
    trusts_cache: form.elements.trusts_cache.checked,
  });
  getElement("offload-dialog").close();
  await refreshState();
});
