// Replaces a player that cannot load or decode its clip by advice. A media element reports a 503 as
// an unsupported format, and a picture that it cannot decode as a clip with sound alone.

const player = document.getElementById("player");
const address = document.getElementById("address");
const waitingNotice = document.getElementById("waiting");
const fileSize = Number(player.dataset.size);
const MAX_BOX_COUNT = 64;
const WAITING_NOTICE_DELAY_MS = 3000;
let hasReloaded = false;
let waitingTimer = null;
let pendingProbe = null;

async function fetchRange(range) {
  const response = await fetch("?format=raw", { headers: { Range: `bytes=${range}` }, cache: "no-store" });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return new DataView(await response.arrayBuffer());
}

// Yields the boxes of an MP4 or QuickTime file that start between two offsets.
async function* readBoxes(offset, endOffset) {
  for (let count = 0; count < MAX_BOX_COUNT && offset + 20 <= endOffset; count++) {
    const header = await fetchRange(`${offset}-${offset + 19}`);
    const getTag = (index) => String.fromCharCode(...new Uint8Array(header.buffer, index, 4));
    const isLarge = header.getUint32(0) === 1;
    const size = isLarge ? Number(header.getBigUint64(8)) : header.getUint32(0);
    const end = size === 0 ? endOffset : offset + size;
    yield { type: getTag(4), handler: getTag(16), start: offset + (isLarge ? 16 : 8), end };
    offset = end;
  }
}

// Returns false for any other format than MP4 or QuickTime.
async function hasVideoTrack(offset = 0, endOffset = fileSize, types = ["moov", "trak", "mdia", "hdlr"]) {
  for await (const box of readBoxes(offset, endOffset)) {
    if (box.type !== types[0]) continue;
    if (types.length === 1) return box.handler === "vide";
    if (await hasVideoTrack(box.start, Math.min(box.end, endOffset), types.slice(1))) return true;
  }
  return false;
}

// Returns whether an MP4 or QuickTime file ends inside a box, or has no index.
async function isTruncated() {
  const types = [];
  for await (const box of readBoxes(0, fileSize)) {
    types.push(box.type);
    if (!["ftyp", "moov", "mdat", "wide", "free", "skip"].includes(types[0])) return false;
    if (box.end > fileSize && ["moov", "mdat"].includes(box.type)) return true;
  }
  return types.length < MAX_BOX_COUNT && !types.includes("moov");
}

// Returns the id of the advice, or null if none is needed.
async function diagnosePlayer() {
  if (fileSize === 0) return "empty";
  if (player.error?.code === MediaError.MEDIA_ERR_NETWORK) return "unavailable";
  if (player.error) {
    await (pendingProbe ?? probeFileEnds());
    if (await isTruncated()) return "truncated";
    if (hasReloaded || player.error.code === MediaError.MEDIA_ERR_DECODE) return "unplayable";
    // An outage may have ended since the error.
    hasReloaded = true;
    player.load();
  } else if (player.readyState >= player.HAVE_METADATA && player.videoWidth === 0) {
    return (await hasVideoTrack()) ? "unplayable" : "sound-only";
  }
  return null;
}

function probeFileEnds() {
  return Promise.all([fetchRange("0-0"), fetchRange("-1")]);
}

// The probe runs beside the player's own request, so that their timeouts do not add up.
function startWaiting() {
  waitingTimer ??= setTimeout(() => {
    waitingNotice.hidden = false;
    if (player.readyState >= player.HAVE_METADATA) return;
    pendingProbe = probeFileEnds();
    pendingProbe.catch(() => {});
  }, WAITING_NOTICE_DELAY_MS);
}

function stopWaiting() {
  clearTimeout(waitingTimer);
  waitingTimer = pendingProbe = null;
  waitingNotice.hidden = true;
}

async function checkPlayer() {
  let adviceId = await diagnosePlayer().catch(() => "unavailable");
  if (adviceId === "unavailable") {
    await fetch(import.meta.url, { method: "HEAD", cache: "no-store" }).catch(() => (adviceId = "disconnected"));
  }
  if (!adviceId || !player.isConnected) return;
  document.getElementById(adviceId).hidden = false;
  if (adviceId === "sound-only") return;
  waitingNotice.remove();
  stopWaiting();
  player.removeAttribute("src");
  player.load();
  player.remove();
}

address.value = location.origin + location.pathname;
address.addEventListener("focus", () => address.select());
for (const event of ["error", "loadedmetadata"]) player.addEventListener(event, checkPlayer);
for (const event of ["waiting", "seeking"]) player.addEventListener(event, startWaiting);
for (const event of ["loadedmetadata", "canplay", "playing", "seeked"]) player.addEventListener(event, stopWaiting);
if (player.readyState < player.HAVE_METADATA) startWaiting();
checkPlayer();
