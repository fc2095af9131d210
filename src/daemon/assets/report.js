// A printable list of one day's cards. It has no links, so it can be handed to anyone.
import { callApi, createElement, formatAmount, formatCount, formatSize, formatTime, getElement, getFileName,
  replaceRows, runAction, setAction, state } from "./common.js";
import { describeVerdict } from "./queue.js";

const dayInput = getElement("report-form").elements.day;

function createRow(job) {
  const [badge, , explanation] = describeVerdict(job);
  const createCell = (text) => createElement("td", {}, text);
  const createTextCell = (title, ...lines) => createElement("td", { className: "text" },
    title && createElement("strong", {}, `${title}\n`), lines.filter(Boolean).join("\n"));
  return createElement("tr", {},
    createTextCell(getFileName(job.source), job.clip_range, job.into && `in ${job.into}`, job.team && `team ${job.team}`),
    createCell(job.file_count.toLocaleString()),
    createCell(formatSize(job.bytes)),
    createTextCell("", ...job.copies.map((copy) => `${copy.path} (${copy.is_verified ? "verified" : "UNVERIFIED"})`)),
    createCell(formatAmount(job.paid_amount)),
    createTextCell(badge, explanation, job.error?.message, ...job.warnings));
}

async function renderReport() {
  getElement("report-rows").replaceChildren();
  getElement("report-summary").textContent = "";
  if (!dayInput.value) return;
  const start = new Date(`${dayInput.value}T00:00`);
  const end = new Date(start.getFullYear(), start.getMonth(), start.getDate() + 1);
  const { jobs } = await callApi("list-jobs", { since_unix_time_s: start / 1000, until_unix_time_s: end / 1000 });
  const sumValues = (key) => jobs.reduce((sum, job) => sum + job[key], 0);
  getElement("report-title").textContent = `Offload report, ${start.toLocaleDateString([], { dateStyle: "long" })}`;
  getElement("report-summary").textContent = `${sumValues("safe_to_erase")} of ${formatCount(jobs.length, "card")} ` +
    `safe to erase · ${formatCount(sumValues("file_count"), "file")} · ${formatSize(sumValues("bytes"))} · ` +
    `${formatAmount(sumValues("paid_amount"))} · as of ${formatTime(state.unix_time_s)}`;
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
