// A printable list of one day's cards. It has no links, so it can be handed to anyone.
import { callApi, createElement, formatAmount, formatCount, formatMessage, formatSize, formatTime, getElement, getFileName,
  replaceRows, runAction, setAction, state, team } from "./common.js";
import { describeDestination, describeVerdict, isSafeToErase } from "./queue.js";

const dayInput = getElement("report-form").elements.day;

function createRow(job) {
  const [badge, , explanation] = describeVerdict(job);
  const createCell = (text) => createElement("td", {}, text);
  const createTextCell = (title, ...lines) => createElement("td", { className: "text" },
    title && createElement("strong", {}, `${title}\n`), lines.filter(Boolean).join("\n"));
  return createElement("tr", {},
    createTextCell(getFileName(job.source), job.clip_range, describeDestination(job) && `in ${describeDestination(job)}`, job.team && `team ${job.team}`),
    createCell(job.file_count.toLocaleString()),
    createCell(formatSize(job.bytes)),
    createTextCell("", ...job.copies.map((copy) => `${copy.path} (${copy.is_verified ? "verified" : "UNVERIFIED"})`)),
    createCell(formatAmount(job.paid_amount)),
    createTextCell(badge, explanation, ...job.omissions, ...[job.error?.message, ...job.warnings].map(formatMessage)));
}

// A card that was added several times counts once, with its best job and the cost of all. Known
// damage outranks a job that has verified nothing.
function mergeRepeatedCards(jobs) {
  const getRank = (job) => 4 * job.has_verdict + 2 * job.is_damaged + (job.state === "saved");
  const cards = new Map();
  for (const job of jobs) {
    const key = job.card_id ?? job.job_id;
    const earlier = cards.get(key) ?? { ...job, paid_amount: 0 };
    cards.set(key, { ...getRank(job) >= getRank(earlier) ? job : earlier, paid_amount: earlier.paid_amount + job.paid_amount });
  }
  return [...cards.values()];
}

async function renderReport() {
  getElement("report-rows").replaceChildren();
  getElement("report-summary").textContent = "";
  getElement("report-error").textContent = "";
  if (!dayInput.value) return;
  const start = new Date(`${dayInput.value}T00:00`);
  const end = new Date(start.getFullYear(), start.getMonth(), start.getDate() + 1);
  const report = await callApi("list-jobs", { since_unix_time_s: start / 1000, until_unix_time_s: end / 1000 });
  const jobs = mergeRepeatedCards(report.jobs);
  const cards = jobs.filter((job) => job.watch_id === null);
  getElement("report-scope").textContent = `This covers what was added to this computer's queue for ${team ? `team ${team.name}` : "your own account"}. ` +
    "It does not cover cards that were saved with larkspur put, on other computers or by other members.";
  getElement("report-error").textContent = formatMessage(report.review_error?.message);
  const sumValues = (key) => jobs.reduce((sum, job) => sum + job[key], 0);
  getElement("report-title").textContent = `Offload report, ${start.toLocaleDateString([], { dateStyle: "long" })}`;
  getElement("report-summary").textContent = `${cards.filter(isSafeToErase).length} of ${formatCount(cards.length, "card")} ` +
    `safe to erase · ${formatCount(sumValues("file_count"), "file")} · ${formatSize(sumValues("bytes"))} · ` +
    `${formatAmount(sumValues("paid_amount"))} · ` +
    (report.review_error ? "NOT checked again since each verdict" : `as of ${formatTime(state.unix_time_s)}`);
  replaceRows(getElement("report-rows"), jobs.map(createRow));
}

export const showReport = () => runAction(dayInput, renderReport);

const today = new Date();
dayInput.valueAsNumber = Date.UTC(today.getFullYear(), today.getMonth(), today.getDate());
dayInput.onchange = showReport;
setAction(getElement("report-form"), async () => {
  await renderReport();
  print();
});
