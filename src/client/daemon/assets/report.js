// A printable list of one day's cards. It has no links, so it can be handed to anyone.
import { callApi, createElement, formatAmount, formatCount, formatMessage, formatSize, getElement, getFileName,
  replaceRows, runAction, setAction, team } from "./common.js";
import { describeCopy, describeDestination, describeVerdict, isVerified } from "./queue.js";

const dayInput = getElement("report-form").elements.day;

// Paper outlasts a check, so a row has only dated facts.
function createRow(job) {
  const [badge, , explanation] = describeVerdict({ ...job, safe_to_erase: false });
  const createCell = (text) => createElement("td", {}, text);
  const createTextCell = (title, ...lines) => createElement("td", { className: "text" },
    title && createElement("strong", {}, `${title}\n`), lines.filter(Boolean).join("\n"));
  return createElement("tr", {},
    createTextCell(getFileName(job.source), job.clip_range, describeDestination(job) && `in ${describeDestination(job)}`, job.team && `team ${job.team}`),
    createCell(job.file_count.toLocaleString()),
    createCell(formatSize(job.bytes)),
    createTextCell("", ...job.copies.map((copy) => `${copy.path} (${describeCopy(copy)})`)),
    createCell(formatAmount(job.paid_amount)),
    createTextCell(badge, explanation, ...job.omissions, ...[job.error?.message, job.last_check?.error?.message, ...job.warnings].map(formatMessage)));
}

// A card that was added several times counts once, with its best job and the cost of all. Among
// the jobs that were checked, the latest result counts.
function mergeRepeatedCards(jobs) {
  const getRank = (job) => job.last_check?.unix_time_s ?? job.verified_unix_time_s ?? Number(job.state === "saved");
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
  if (!dayInput.value) return;
  const day = dayInput.value;
  const start = new Date(`${day}T00:00`);
  const end = new Date(start.getFullYear(), start.getMonth(), start.getDate() + 1);
  const report = await callApi("list-jobs", { since_unix_time_s: start / 1000, until_unix_time_s: end / 1000 });
  if (dayInput.value !== day) return;
  const jobs = mergeRepeatedCards(report.jobs);
  const cards = jobs.filter((job) => job.watch_id === null);
  getElement("report-scope").textContent = `This covers what was added to this computer's queue for ${team ? `team ${team.name}` : "your own account"}. ` +
    "It does not cover cards that were saved with larkspur put, on other computers or by other members.";
  const sumValues = (key) => jobs.reduce((sum, job) => sum + job[key], 0);
  getElement("report-title").textContent = `Offload report, ${start.toLocaleDateString([], { dateStyle: "long" })}`;
  getElement("report-summary").textContent = `${cards.filter((job) => isVerified(job) && !job.has_exclusions).length} of ${formatCount(cards.length, "card")} ` +
    `verified · ${formatCount(sumValues("file_count"), "file")} · ${formatSize(sumValues("bytes"))} · ` +
    `${formatAmount(sumValues("paid_amount"))} · each row says when`;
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
