// Shows the jobs, the upload rate and the watched directories.
import { callApi, createButton, createElement, createHeading, createNotice, createProgress, formatAmount,
  formatCount, formatDuration, formatMessage, formatSize, formatTime, getElement, getFileName, readProjectPath, refreshState,
  renderChanges, renderSections, setAction, state, stateChanges } from "./common.js";
import { refreshDrives } from "./offload.js";
import { pickPath } from "./picker.js";

const CHART_DURATION_S = 600;
const CHART_HEIGHT = 100;
// Across a longer gap, as when the computer slept, nothing is drawn.
const MAX_SAMPLE_GAP_S = 6;
const COMMANDS = { queued: ["Pause", "Cancel"], running: ["Pause", "Cancel"], waiting: ["Retry", "Pause", "Cancel"],
  paused: ["Resume", "Cancel"], failed: ["Retry", "Cancel"], saved: [], cancelled: [] };
const CHECK_LABEL = "Is this the card in the reader?";
const METHODS = { Pause: "pause-job", Resume: "resume-job", Retry: "resume-job", Cancel: "cancel-job",
  [CHECK_LABEL]: "check-card" };

const hasEnded = (job) => job.end_unix_time_s !== null;
const formatRate = (bytesPerS) => `${(bytesPerS * 8 / 1e6).toFixed(1)} Mbit/s`;

// Is false until the daemon has compared the verdicts with the projects as they are now.
let areVerdictsCurrent = false;

export async function refreshVerdicts() {
  const error = await callApi("review-jobs").then(() => null, (reason) => reason);
  getElement("review-error").textContent = formatMessage(error?.message);
  await refreshState();
  areVerdictsCurrent = true;
  renderQueue();
}

export function showCards() {
  areVerdictsCurrent = false;
  renderQueue();
  return Promise.allSettled([refreshDrives(), refreshVerdicts()]);
}

export const isSafeToErase = (job) => job.safe_to_erase && !job.has_exclusions;

// Returns the badge's text and class, and a sentence that says what the user may do with the card.
export function describeVerdict(job) {
  const skipped = job.skipped_count ? ` ${formatCount(job.skipped_count, "skipped path")} NOT included.` : "";
  if (job.is_damaged) return ["DAMAGED", "bad", "The network may lack a part of this card. Do not erase it."];
  if (job.is_removed) return ["REMOVED", "bad", "The project no longer has all of this card. Do not erase it."];
  if (job.is_withdrawn) return ["NOT CHECKED", "", "Known damage or a removal may concern this card. Do not erase it yet."];
  if (job.has_verdict) {
    const files = `${formatCount(job.file_count, "file")} that the card had at ${formatTime(job.read_unix_time_s)}`;
    const confirmation = job.is_update ? "a new job" : `“${CHECK_LABEL}”`;
    const later = job.has_other_card ? `DO NOT ERASE a card unless ${confirmation} confirms it.`
      : "Anything recorded later is not saved.";
    if (job.has_exclusions) {
      return ["PARTLY SAVED", "", `The network has ${files}, but not those that were left out. Erasing the card loses those. ${later}${skipped}`];
    }
    return [...job.safe_to_erase ? ["SAFE TO ERASE", "good"] : ["CHECK THE CARD", ""], `The network has the ${files}. ${later}${skipped}`];
  }
  const name = job.state.toUpperCase();
  const className = { failed: "bad", cancelled: "bad", waiting: "", paused: "" }[job.state] ?? "neutral";
  if (job.state === "saved") return [name, className, `Not checked against the source: do not erase it.${skipped}`];
  if (hasEnded(job)) {
    const remedy = job.state === "failed" ? "retry the job or add the card again" : "add the card again";
    return [name, className, `Do not erase the card. It is not saved, and no upload follows until you ${remedy}.`];
  }
  if (!job.is_copied) return [name, className, `Do not erase the card.${skipped}`];
  const removal = job.progress?.phase === "rereading" ? "Pause the job to remove the card now." : "You can remove the card.";
  return [`COPIED · ${name}`, className, `${removal} Do not erase it yet.${skipped}`];
}

export const describeDestination = (job) => job.present_path || job.into;

function createJobDetails({ job, isStale }) {
  const verdict = !isStale ? describeVerdict(job)
    : [state.connection_error ? "UNKNOWN" : "CHECKING", "", "Do not erase the card until this page is current."];
  const facts = [job.source + (describeDestination(job) && ` → ${describeDestination(job)}`), formatCount(job.file_count, "file"), formatSize(job.bytes)];
  if (job.team) facts.push(`team ${job.team}`);
  if (job.paid_amount) facts.push(`paid ${formatAmount(job.paid_amount)}`);
  return [createHeading(getFileName(job.source), verdict),
    createElement("p", { className: "dim" }, facts.join(" · ")),
    createElement("p", { className: "dim" }, job.clip_range),
    ...job.copies.map((copy) =>
      createElement("p", { className: "dim" }, `${copy.is_verified ? "Verified" : "UNVERIFIED"} copy: ${copy.path}`)),
    !isStale && job.progress && createProgress(job.progress),
    createElement("p", {}, verdict[2]),
    ...job.omissions.map((text) => createElement("p", { className: "dim" }, text)),
    createNotice(job.warnings.join("\n")),
    createNotice(job.error?.message, job.state === "waiting" ? "" : "bad")];
}

function renderJob(job, details, actions) {
  const isStale = Boolean(state.connection_error) || (job.has_verdict && !areVerdictsCurrent);
  renderChanges(details, { job, isStale }, createJobDetails);
  const commands = job.has_verdict && !job.is_update ? [CHECK_LABEL] : COMMANDS[job.state];
  renderChanges(actions, commands, (labels) => labels.map((label) => createButton(label, async () => {
    if (label === "Cancel" && !confirm(`Cancel the upload of ${getFileName(job.source)}?`)) return;
    await callApi(METHODS[label], { job_id: job.job_id });
    if (label === CHECK_LABEL) alert(`Yes: ${job.source} is this card, and has no new files.` +
      (job.has_exclusions ? " The files that were left out are NOT saved." : ""));
    await refreshState();
  })));
}

function renderRates() {
  const samples = state.account.rates.filter(([time]) => state.unix_time_s - time <= CHART_DURATION_S);
  const active = state.jobs.filter((job) => ["queued", "running"].includes(job.state));
  const peak = Math.max(1, ...samples.map(([, rate]) => rate));
  getElement("rate-section").hidden = Boolean(state.connection_error) || (active.length === 0 && peak < 100_000);
  getElement("rate-area").setAttribute("d", samples.map(([time, rate], index) => {
    const x = CHART_DURATION_S - (state.unix_time_s - time);
    const isNear = (other) => other && Math.abs(other[0] - time) <= MAX_SAMPLE_GAP_S;
    return `${isNear(samples[index - 1]) ? "" : `M${x},${CHART_HEIGHT}`}L${x},${CHART_HEIGHT * (1 - 0.95 * rate / peak)}` +
      (isNear(samples[index + 1]) ? "" : `V${CHART_HEIGHT}`);
  }).join(""));
  const recent = samples.slice(-5);
  const rate = recent.reduce((sum, sample) => sum + sample[1] / recent.length, 0);
  const countUnsentBytes = ({ bytes, progress, link }) =>
    link ? 0 : bytes - (progress?.phase === "saving" ? progress.completed : 0);
  const unsent = active.reduce((sum, job) => sum + Math.max(countUnsentBytes(job), 0), 0);
  const isSending = rate > 0 && active.some((job) => job.progress?.phase === "saving" && job.progress.rate_per_s > 0);
  getElement("rate-summary").textContent = formatRate(rate) +
    (isSending ? ` · about ${formatDuration(unsent / rate)} left in all` : "");
  getElement("rate-peak").textContent = `peak ${formatRate(peak)}`;
}

function createWatchRow(watch) {
  return createElement("li", {}, createElement("span", {}, `${watch.directory} → ${watch.into}`, watch.team && ` · team ${watch.team}`),
    createNotice(watch.error?.message), createButton("Stop watching", async () => {
      await callApi("remove-watch", { watch_id: watch.watch_id });
      await refreshState();
    }));
}

setAction(getElement("watch-form"), async () => {
  const directory = await pickPath("Choose the folder to watch");
  if (!directory) return;
  const into = readProjectPath(getElement("watch-form"));
  await callApi("add-watch", { encoded_path: directory.encoded_path, into });
  await refreshState();
});

function renderQueue() {
  if (!state?.account) return;
  const jobs = [...state.jobs.filter((job) => !hasEnded(job)), ...state.jobs.filter(hasEnded).reverse()];
  renderSections(getElement("jobs"), jobs, (job) => job.job_id, renderJob);
  renderRates();
  renderChanges(getElement("watches"), state.watches, (watches) => watches.map(createWatchRow));
  renderChanges(getElement("project-names"), [...new Set(jobs.map((job) => job.into))],
    (names) => names.filter(Boolean).map((value) => createElement("option", { value })));
}

stateChanges.addEventListener("change", renderQueue);
