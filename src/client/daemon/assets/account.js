// The first set-up, the recovery kit, the balance and the settings.
import { callApi, formatAmount, formatMessage, getElement, refreshState, setAction, state, stateChanges, team } from "./common.js";
import { pickPath } from "./picker.js";

const limitInput = getElement("limit-form").elements.bwlimit;
if (team) getElement("balance-title").textContent = `Balance of team ${team.name}`;
// The arguments of a set-up that an outage has ended. It is repeated once the ledger answers.
let interruptedSetup = null;

// The next page can appear before this call ends, so its error is shown above all pages.
async function callSetUp(parameters) {
  interruptedSetup = null;
  const error = await callApi("set-up", parameters).then(() => null, (reason) => reason);
  if (["ledger_unavailable", "network_unreachable", "unavailable", "timeout"].includes(error?.cause)) interruptedSetup = parameters;
  getElement("setup-error").textContent = error ? `The set-up did not finish. ${formatMessage(error.message)}` : "";
}

export async function refreshBalance() {
  if (!state?.account) return;
  const result = await callApi("get-balance").catch((error) => ({ balance: null, error }));
  if (!result.error && interruptedSetup) await callSetUp(interruptedSetup);
  const amount = result.balance === null ? "unknown" : formatAmount(result.balance);
  const note = result.error?.message ?? (result.is_frozen ? "frozen"
    : result.is_restore_pending && "it may lack a recent deposit while the ledger is being restored");
  const budget = Number.isInteger(result.remaining_budget) ? ` · Your budget: ${formatAmount(result.remaining_budget)}` : "";
  getElement("header-balance").textContent = `Balance: ${amount}${budget}`;
  getElement("balance").textContent = note ? `${amount} (${note})` : amount;
}

async function setUpHome(title, argumentName) {
  const file = await pickPath(title, true);
  if (!file) return;
  getElement("setup-error").textContent = "";
  await callSetUp({ [argumentName]: file.encoded_path });
}

async function saveKit() {
  const directory = await pickPath("Choose a folder on another drive");
  if (!directory) return;
  const copyKit = async (acceptsSameDrive) => (await callApi("copy-kit",
    { encoded_directory: directory.encoded_path, accepts_same_drive: acceptsSameDrive })).path;
  const path = await copyKit(false) ?? (confirm("This folder is on the same drive as your account, so both " +
    "would be lost together. Continue only if the folder is synchronized to another place.") && await copyKit(true));
  if (!path) return;
  getElement("kit-status").textContent = `Saved as ${path}. Keep it away from this computer.`;
  location.hash = "#account";
  await refreshState();
}

setAction(getElement("create-account"), () => setUpHome("Choose network.json", "encoded_network_path"));
setAction(getElement("recover-account"), () => setUpHome("Choose your recovery kit", "encoded_kit_path"));
setAction(getElement("save-kit"), saveKit);
setAction(getElement("save-another-kit"), saveKit);
setAction(getElement("limit-form"), async () => {
  await callApi("set-bwlimit", { bwlimit: limitInput.value });
  await refreshState();
});
setAction(getElement("install-service"), async () => {
  await callApi("enable-service");
  getElement("service-status").textContent = "Larkspur now starts at each login.";
});

stateChanges.addEventListener("change", () => {
  if (state.connection_error) return;
  limitInput.defaultValue = state.bwlimit;
  limitInput.disabled = state.is_bwlimit_fixed;
  const limitStatus = state.bwlimit && `All transfers share the limit ${state.bwlimit}.`;
  if (getElement("limit-status").textContent !== limitStatus) getElement("limit-status").textContent = limitStatus;
  if (!state.account || getElement("own-account-id").textContent === state.account.id) return;
  getElement("own-account-id").textContent = state.account.id;
  getElement("account-id").textContent = team?.account ?? state.account.id;
  getElement("payment-code").textContent = (team ?? state.account).payment_code;
  refreshBalance();
});
