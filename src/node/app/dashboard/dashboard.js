// Text from the node, which may quote a peer, enters the page only as textContent.

const REFRESH_INTERVAL_MS = 3000;
// The node rounds its clocks to seconds.
const MAX_CLOCK_ERROR_S = 2;
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const CHART_MARGIN = { left: 72, right: 4, top: 8, bottom: 22 };
const HEALTHY_SUMMARY = "The node is reachable, stores footage and earns for holding it.";
const FAILED_SUMMARY = "The node has a fault that reduces or ends its earnings.";
const OFFLINE_SUMMARY = "The node does not answer. The figures below are the last ones that it reported.";

let rangeSeconds = 3600;
let samples = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const formatCompact = (count) =>
  count.toLocaleString("en-US", { notation: "compact", maximumFractionDigits: 1 });

function getByteExponent(byteCount) {
  return Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), BYTE_UNITS.length - 1);
}

function formatBytes(byteCount) {
  const exponent = getByteExponent(byteCount);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${BYTE_UNITS[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds >= 86400) return `${Math.floor(seconds / 86400)} d ${Math.floor(seconds / 3600) % 24} h`;
  if (seconds >= 3600) return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
  return seconds >= 60 ? `${Math.floor(seconds / 60)} min` : `${seconds} s`;
}

function formatTime(unixTime, spanSeconds) {
  const time = new Date(unixTime * 1000);
  if (spanSeconds > 86400) return time.toLocaleDateString([], { month: "short", day: "numeric" });
  return time.toLocaleTimeString([], { hour: "2-digit", minute: "2-digit", hourCycle: "h23" });
}

// Both keep what has not changed, because replacing a node moves the user's selection.
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function setChildCount(parent, count, tagName) {
  while (parent.children.length > count) parent.lastElementChild.remove();
  while (parent.children.length < count) parent.append(document.createElement(tagName));
}

function showTile(id, value, detail) {
  setText(getElement(id), value);
  setText(getElement(`${id}-detail`), detail);
}

function showBanner(state, verdict, messages) {
  getElement("banner").dataset.verdict = verdict;
  setText(getElement("state"), state);
  const reason = getElement("state-reason");
  setChildCount(reason, messages.length, "p");
  messages.forEach((message, index) => { setText(reason.children[index], message); });
}

function showHealth({ state, checks, suspension_reason }) {
  const problems = checks.filter((check) => check.verdict !== "ok");
  const messages = problems.map((check) => `${check.message}.`);
  if (problems.some((check) => check.verdict === "failed")) {
    const cause = suspension_reason ? "suspended" : "isolated";
    showBanner(state === "active" ? cause : state, "failed",
      [FAILED_SUMMARY, ...messages]);
  } else if (problems.length > 0) {
    showBanner(state, "warning", messages);
  } else {
    showBanner(state, "ok", [HEALTHY_SUMMARY]);
  }
}

function showEarnings(status) {
  if (status.earned_amount === null) {
    for (const id of ["earned", "audits"]) showTile(id, "–", "The ledger does not answer");
    return;
  }
  showTile("earned", status.earned_text, "In all epochs");
  showTile("audits", formatCount(status.passed_audit_count),
    `${formatCount(status.failed_audit_count)} failed`);
}

function showBacklog(status) {
  const seconds = status.repair_backlog_seconds;
  const estimate = seconds === null ? "" : `, about ${formatDuration(seconds)}`;
  const chunkCount = status.repair_backlog_chunk_count;
  showTile("backlog", formatBytes(status.repair_backlog_bytes),
    chunkCount === 0 ? "Nothing to fetch" : `${formatCount(chunkCount)} chunks${estimate}`);
}

function showDetails(status) {
  const limit = status.monthly_traffic_limit_bytes;
  const rows = {
    "Reachability": status.reachability === "relayed"
      ? `relayed, through ${status.relay_count} nodes` : status.reachability,
    "Endpoint": status.endpoint,
    "Port mapping": status.port_mapping,
    "Positions": `${status.position_count} active, ${status.syncing_position_count} syncing`,
    "Peers": `${formatCount(status.peer_count)} verified`,
    "Version": status.version,
    "Uptime": formatDuration(status.uptime_seconds),
    "Traffic since the start":
      `${formatBytes(status.received_bytes)} in, ${formatBytes(status.sent_bytes)} out`,
    "Traffic this month":
      formatBytes(status.monthly_traffic_bytes) + (limit ? ` of ${formatBytes(limit)}` : ""),
    "Chunks served": formatCount(status.served_chunk_count),
    "Price per chunk": status.price_text,
    "Payout account": status.payout_account ?? "–",
  };
  const details = getElement("details");
  setChildCount(details, Object.keys(rows).length, "div");
  Object.entries(rows).forEach(([label, value], index) => {
    const row = details.children[index];
    if (!row.hasChildNodes()) row.append(document.createElement("dt"), document.createElement("dd"));
    setText(row.firstChild, label);
    setText(row.lastChild, value);
  });
}

function showStatus(status) {
  setText(getElement("node-id"), status.node_id);
  showHealth(status);
  showTile("stored", formatBytes(status.stored_bytes),
    `of ${formatBytes(status.capacity_bytes)}, in ${formatCount(status.chunk_count)} chunks`);
  getElement("fullness").value = status.stored_bytes / Math.max(status.capacity_bytes, 1);
  showEarnings(status);
  showBacklog(status);
  showDetails(status);
}

function addShape(chart, name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, value);
  chart.appendChild(shape).textContent = text;
}

// Returns the smallest round value that is at least `value`, counted in multiples of `unit`.
function roundUp(value, unit) {
  const magnitude = unit * 10 ** Math.floor(Math.log10(value / unit));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

// Each series has a list of [time, value] for each period in which the node ran.
function drawChart(id, seriesList, formatValue, getUnit) {
  const chart = getElement(id);
  const { width, height } = chart.getBoundingClientRect();
  const times = seriesList[0].flat().map(([time]) => time);
  chart.replaceChildren();
  if (times.length < 2) {
    addShape(chart, "text", { x: "50%", y: "50%", "text-anchor": "middle" }, "Collecting samples");
    return;
  }
  const span = times.at(-1) - times[0];
  const maxValue = Math.max(2, ...seriesList.flat(2).map(([, value]) => value));
  const axisMax = roundUp(maxValue, getUnit(maxValue));
  const [left, right] = [CHART_MARGIN.left, width - CHART_MARGIN.right];
  const [top, bottom] = [CHART_MARGIN.top, height - CHART_MARGIN.bottom];
  const getX = (time) => left + (right - left) * (time - times[0]) / span;
  const getY = (value) => bottom - (bottom - top) * value / axisMax;

  for (const [fraction, anchor] of [[0, "start"], [0.5, "middle"], [1, "end"]]) {
    const y = getY(fraction * axisMax);
    const time = times[0] + fraction * span;
    addShape(chart, "line", { x1: left, x2: right, y1: y, y2: y });
    addShape(chart, "text", { x: left - 8, y: y + 4, "text-anchor": "end" },
      formatValue(fraction * axisMax));
    addShape(chart, "text", { x: getX(time), y: height - 4, "text-anchor": anchor },
      formatTime(time, span));
  }
  seriesList.forEach((series, index) => {
    for (const period of series.filter((points) => points.length > 0)) {
      const points = period.map(([time, value]) => `${getX(time)},${getY(value)}`).join(" ");
      const [start, end] = [getX(period[0][0]), getX(period.at(-1)[0])];
      addShape(chart, "polygon",
        { class: `area series-${index}`, points: `${start},${bottom} ${points} ${end},${bottom}` });
      addShape(chart, "polyline", { class: `curve series-${index}`, points });
    }
  });
}

// Splits the samples wherever the node was down for most of the time between two of them.
function splitAtOutages(visibleSamples) {
  const periods = [];
  visibleSamples.forEach((sample, index) => {
    const getIncrease = (key) => (sample[key] ?? 0) - (visibleSamples[index - 1][key] ?? 0);
    if (index === 0 || getIncrease("downtime_s") > Math.max(getIncrease("unix_time_s") / 2, MAX_CLOCK_ERROR_S)) {
      periods.push([]);
    }
    periods.at(-1).push(sample);
  });
  return periods;
}

// Returns the mean rate before each sample. The first one gets the rate after it.
function computeRates(period, key) {
  if (period.length < 2) return [];
  return period.map((sample, index) => {
    const [first, last] = period.slice(Math.max(index - 1, 0));
    return [sample.unix_time_s, (last[key] - first[key]) / (last.unix_time_s - first.unix_time_s)];
  });
}

function drawCharts() {
  const periods = splitAtOutages(samples.filter((s) => s.unix_time_s >= samples.at(-1).unix_time_s - rangeSeconds));
  const getValues = (key) => periods.map((period) => period.map((sample) => [sample.unix_time_s, sample[key]]));
  const getRates = (key) => periods.map((period) => computeRates(period, key));
  const getByteUnit = (value) => 1024 ** getByteExponent(value);
  drawChart("stored-chart", [getValues("stored_bytes")], formatBytes, getByteUnit);
  drawChart("traffic-chart", [getRates("received_bytes"), getRates("sent_bytes")],
    (rate) => `${formatBytes(rate)}/s`, getByteUnit);
  drawChart("earnings-chart", [getValues("earned_amount")], formatCompact, () => 1);
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(10000) });
  if (!response.ok) throw new Error(`${path}: HTTP status ${response.status}`);
  return response.json();
}

async function refreshPage() {
  try {
    showStatus(await fetchJson("status?max_age=30&omit=positions"));
    ({ samples } = await fetchJson("history"));
    drawCharts();
  } catch (error) {
    console.error(error);
    showBanner("offline", "failed", [OFFLINE_SUMMARY]);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

for (const button of getElement("ranges").children) {
  button.addEventListener("click", () => {
    for (const other of getElement("ranges").children) other.ariaPressed = other === button;
    rangeSeconds = Number(button.dataset.seconds);
    drawCharts();
  });
}
window.addEventListener("resize", drawCharts);
refreshPage();
