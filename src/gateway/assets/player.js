// Replaces a player that cannot decode its clip by advice. A browser may decode the sound alone.

const player = document.getElementById("player");
const address = document.getElementById("address");

function checkPlayer() {
  const lacksPicture = player.readyState >= player.HAVE_METADATA && player.videoWidth === 0;
  if (!player.error && !lacksPicture) return;
  const hasNetworkFailed = player.error?.code === MediaError.MEDIA_ERR_NETWORK;
  document.getElementById(hasNetworkFailed ? "interrupted" : "unplayable").hidden = false;
  player.removeAttribute("src");
  player.load();
  player.remove();
}

address.value = location.origin + location.pathname;
address.addEventListener("focus", () => address.select());
for (const event of ["error", "loadedmetadata"]) player.addEventListener(event, checkPlayer);
checkPlayer();
