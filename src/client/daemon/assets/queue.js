// Shows the jobs, the upload rate and the watched directories.
import { callApi, createButton, createElement, createHeading, createNotice, createProgress, describeError,
  formatAmount, formatCount, formatDuration, formatSize, formatTime, getElement, getFileName, readProjectPath, refreshState,
  renderChanges, renderSections, setAction, state, stateChanges } from "./common.js";
import { pickPath } from "./picker.js";

const CHART_DURATION_S = 600;
const CHART_HEIGHT = 100;
// Across a longer gap, as when the computer slept, nothing is drawn.
const MAX_SAMPLE_GAP_S = 6;
const COMMANDS = { queued: ["Pause", "Cancel"], running: ["Pause", "Cancel"], waiting: ["Retry", "Pause", "Cancel"],
  paused: ["Resume", "Cancel"], failed: ["Retry", "Cancel"], saved: [], cancelled: [] };
const CHECK_LABEL = "Check before erasing";
const METHODS = { Pause: "pause-job", Resume: "resume-job", Retry: "resume-job", Cancel: "cancel-job",
  [CHECK_LABEL]: "check-job" };

const hasEnded = (job) => job.end_unix_time_s !== null;
// A job reads only the card as it was added.
const canRetry = (job) => job.state === "failed" && job.error?.code !== "source_changed";
const formatRate = (bytesPerS) => `${(bytesPerS * 8 / 1e6).toFixed(1)} Mbit/s`;

const FAILED_CHECKS = {
  damaged: ["DAMAGED", "bad", "the network lacked a part of this card"],
  removed: ["REMOVED", "bad", "the project no longer had all of this card"],
  other_card: ["CHECK THE CARD", "", "this card could not be confirmed"],
  under_replicated: ["NOT SAFE TO ERASE", "", "a part of this card had too few copies"],
  not_checked: ["NOT CHECKED", "", "the check could not finish"],
};

// Returns whether the job has verified its card, and its last check has found nothing against that.
export const isVerified = (job) => job.verified_unix_time_s !== null && !job.last_check?.error;

// A copy of an earlier release has no time.
export const describeCopy = (copy) => !copy.is_verified ? "UNVERIFIED"
  : `verified ${copy.verified_unix_time_s ? `at ${formatTime(copy.verified_unix_time_s)}` : "earlier"}`;

function describeVerifiedCard(job) {
  const files = `${formatCount(job.file_count, "file")} that the card had at ${formatTime(job.read_unix_time_s)}`;
  const fact = `At ${formatTime(job.safe_to_erase ? job.last_check.unix_time_s : job.verified_unix_time_s)} the network had the ${files}`;
  if (job.has_exclusions) return ["PARTLY SAVED", "", `${fact}, but not those that were left out. Erasing the card loses those.`];
  if (!job.safe_to_erase) return ["VERIFIED", "neutral", `${fact}. Check it again before you erase it.`];
  return ["SAFE TO ERASE", "good", `${fact}. Anything recorded later is not saved. This holds until ${formatTime(job.safe_until_unix_time_s)}.`];
}

// Returns the badge's text and class, and a sentence that says what the user may do with the card.
// Each is a fact with its time, except for the result of a check that is still valid.
export function describeVerdict(job) {
  const skipped = job.skipped_count ? ` ${formatCount(job.skipped_count, "skipped path")} NOT included.` : "";
  if (job.last_check?.error) {
    const [badge, className, finding] = FAILED_CHECKS[job.last_check.result];
    const earlier = job.verified_unix_time_s === null ? "" : ` It was verified at ${formatTime(job.verified_unix_time_s)}.`;
    return [badge, className, `Do not erase it: at ${formatTime(job.last_check.unix_time_s)} ${finding}.${earlier}`];
  }
  if (isVerified(job)) {
    const [badge, className, text] = describeVerifiedCard(job);
    return [badge, className, text + skipped];
  }
  const name = job.state.toUpperCase();
  const className = { failed: "bad", cancelled: "bad", waiting: "", paused: "" }[job.state] ?? "neutral";
  if (job.state === "saved") {
    return [name, className, `Saved at ${formatTime(job.end_unix_time_s)}, but not checked against the source: do not erase it.${skipped}`];
  }
  if (hasEnded(job)) {
    const remedy = canRetry(job) ? "retry the job or add the card again" : "add the card again";
    const status = job.link ? "Its upload is not verified, and nothing" : "It is not saved, and no upload";
    return [name, className, `Do not erase the card. ${status} follows until you ${remedy}.`];
  }
  if (!job.is_copied) return [name, className, `Do not erase the card.${skipped}`];
  // Only a running job watches its copies.
  const removal = job.state !== "running" ? "The upload needs the card again only if its copies are gone."
    : job.progress?.phase === "rereading" ? "Pause the job to remove the card now." : "You can remove the card.";
  return [`COPIED · ${name}`, className, `${removal} Do not erase it yet.${skipped}`];
}

// Returns where the card goes, or where its project had it at a stated time.
export function describeDestination(job) {
  if (!hasEnded(job) || !job.link) return job.into;
  const check = job.last_check;
  const [path, unixTimeS] = check?.listed_path ? [check.listed_path, check.unix_time_s] : [job.into, job.end_unix_time_s];
  return path && `${path} (as of ${formatTime(unixTimeS)})`;
}

function createJobDetails({ job, isStale, checkProgress }) {
  const verdict = isStale ? ["UNKNOWN", "", "Do not erase the card until this page is current."]
    : checkProgress ? ["CHECKING", "", "Do not erase the card until this check has ended."] : describeVerdict(job);
  const progress = !isStale && (checkProgress ?? job.progress);
  const facts = [job.source + (describeDestination(job) && ` → ${describeDestination(job)}`), formatCount(job.file_count, "file"), formatSize(job.bytes)];
  if (job.team) facts.push(`team ${job.team}`);
  if (job.paid_amount) facts.push(`paid ${formatAmount(job.paid_amount)}`);
  return [createHeading(getFileName(job.source), verdict),
    createElement("p", { className: "dim" }, facts.join(" · ")),
    createElement("p", { className: "dim" }, job.clip_range),
    ...job.copies.map((copy) =>
      createElement("p", { className: "dim" }, `Copy, ${describeCopy(copy)}: ${copy.path}`)),
    progress && createProgress(progress),
    createElement("p", {}, verdict[2]),
    ...job.omissions.map((text) => createElement("p", { className: "dim" }, text)),
    createNotice(job.warnings.join("\n")),
    !checkProgress && job.last_check?.error && createNotice(describeError(job.last_check.error), "bad"),
    createNotice(job.error?.message, job.state === "waiting" ? "" : "bad")];
}

function renderJob(job, details, actions) {
  const checkProgress = state.account.checks[job.job_id];
  renderChanges(details, { job, isStale: Boolean(state.connection_error), checkProgress }, createJobDetails);
  const commands = job.state === "saved" && job.watch_id === null ? [CHECK_LABEL]
    : COMMANDS[job.state].filter((label) => label !== "Retry" || !hasEnded(job) || canRetry(job));
  renderChanges(actions, commands, (labels) => labels.map((label) => createButton(label, async () => {
    if (label === "Cancel" && !confirm(`Cancel the upload of ${getFileName(job.source)}?`)) return;
    await callApi(METHODS[label], { job_id: job.job_id });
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
  const remainingS = Math.max(unsent / rate, ...active.map((job) => job.progress?.remaining_s ?? 0));
  getElement("rate-summary").textContent = formatRate(rate) +
    (isSending ? ` · about ${formatDuration(remainingS)} left in all` : "");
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
