// Replaces a player that cannot load or decode its clip by advice. A media element reports a 503 as
// an unsupported format, and a picture that it cannot decode as a clip with sound alone.

const player = document.getElementById("player");
const address = document.getElementById("address");
const MAX_BOX_COUNT = 64;
let hasReloaded = false;

async function fetchRange(range) {
  const response = await fetch("?format=raw", { headers: { Range: `bytes=${range}` }, cache: "no-store" });
  if (response.status === 416) return new DataView(new ArrayBuffer(0));
  if (!response.ok) throw new Error(`status ${response.status}`);
  return new DataView(await response.arrayBuffer());
}

// Searches the boxes of an MP4 or QuickTime file. Returns false for any other format.
async function hasVideoTrack(offset = 0, endOffset = Number.MAX_SAFE_INTEGER, types = ["moov", "trak", "mdia", "hdlr"]) {
  for (let count = 0; count < MAX_BOX_COUNT && offset < endOffset; count++) {
    const header = await fetchRange(`${offset}-${offset + 19}`);
    if (header.byteLength < 20) break;
    const getTag = (index) => String.fromCharCode(...new Uint8Array(header.buffer, index, 4));
    const isLarge = header.getUint32(0) === 1;
    const size = isLarge ? Number(header.getBigUint64(8)) : header.getUint32(0) || endOffset - offset;
    if (getTag(4) === types[0]) {
      if (types.length === 1) return getTag(16) === "vide";
      if (await hasVideoTrack(offset + (isLarge ? 16 : 8), offset + size, types.slice(1))) return true;
    }
    offset += size;
  }
  return false;
}

// Returns the id of the advice, or null if none is needed.
async function diagnosePlayer() {
  if (player.error?.code === MediaError.MEDIA_ERR_NETWORK) return "interrupted";
  if (player.error) {
    await Promise.all([fetchRange("0-0"), fetchRange("-1")]);
    if (hasReloaded || player.error.code === MediaError.MEDIA_ERR_DECODE) return "unplayable";
    // An outage may have ended since the error.
    hasReloaded = true;
    player.load();
  } else if (player.readyState >= player.HAVE_METADATA && player.videoWidth === 0) {
    return (await hasVideoTrack()) ? "unplayable" : "sound-only";
  }
  return null;
}

async function checkPlayer() {
  const adviceId = await diagnosePlayer().catch(() => "unavailable");
  if (!adviceId || !player.isConnected) return;
  document.getElementById(adviceId).hidden = false;
  if (adviceId === "sound-only") return;
  player.removeAttribute("src");
  player.load();
  player.remove();
}

address.value = location.origin + location.pathname;
address.addEventListener("focus", () => address.select());
for (const event of ["error", "loadedmetadata"]) player.addEventListener(event, checkPlayer);
checkPlayer();
