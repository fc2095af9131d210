// Statements and transfers.
import { refreshBalance } from "./account.js";
import { addCurrency, callApi, createElement, formatTime, getElement, replaceRows, runAction, setAction,
  state, team } from "./common.js";

const statementForm = getElement("statement-form");
const transferForm = getElement("transfer-form");
let requestCount = 0;

const fetchStatement = () => callApi("get-statement", Object.fromEntries(new FormData(statementForm)));

// Rounded rows would not add up.
function formatExactAmount(amount) {
  const { code, unit_count: unitCount } = state.account.currency;
  if (!code) return amount.toLocaleString();
  return `${code} ${(amount / unitCount).toLocaleString([], { minimumFractionDigits: Math.log10(unitCount) })}`;
}

function createRow(entry) {
  const upload = [entry.directory, entry.name].filter(Boolean).join("/");
  const cells = [formatTime(entry.unix_time_s), entry.kind, entry.project, upload || entry.reference,
    entry.member?.slice(0, 12), formatExactAmount(entry.amount)];
  return createElement("tr", {}, ...cells.map((text) => createElement("td", {}, text)));
}

export function showStatement() {
  runAction(statementForm, async () => {
    const requestNumber = ++requestCount;
    getElement("statement-rows").replaceChildren();
    getElement("statement-summary").textContent = "";
    const statement = await fetchStatement();
    if (requestNumber !== requestCount) return;
    replaceRows(getElement("statement-rows"), statement.entries.map(createRow));
    const sums = statement.closing_balance === null ? [["Total of your payments", statement.total]]
      : [["Opening balance", statement.opening_balance], ["Change", statement.total], ["Closing balance", statement.closing_balance]];
    getElement("statement-summary").textContent =
      sums.map(([title, amount]) => `${title}: ${formatExactAmount(amount)}`).join(" · ");
  });
}

statementForm.onchange = showStatement;
setAction(getElement("save-statement"), async () => {
  const href = URL.createObjectURL(new Blob([(await fetchStatement()).csv], { type: "text/csv" }));
  createElement("a", { href, download: "larkspur-statement.csv" }).click();
  URL.revokeObjectURL(href);
});
setAction(transferForm, async () => {
  const fields = Object.fromEntries(new FormData(transferForm));
  fields.amount = addCurrency(fields.amount);
  const sender = team ? `team ${team.name}` : "your own account";
  if (!confirm(`Send ${fields.amount} from ${sender} to ${fields.account}? This cannot be undone.`)) return;
  const transfer = await callApi("transfer-funds", fields);
  getElement("transfer-status").textContent = transfer.is_new ? `Sent ${formatExactAmount(transfer.amount)}.`
    : "Nothing was sent now, because this reference has already sent that amount.";
  await refreshBalance();
});
