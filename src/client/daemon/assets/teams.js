// The choice between the own account and a team, and a team's members.
import { addCurrency, callApi, createButton, createElement, formatAmount, formatCount, formatMessage, getElement, runAction,
  setAction, state, team } from "./common.js";

const selector = getElement("team-selector");
const memberForm = getElement("member-form");

// The reload discards all that the pages show of the previous account.
function selectTeam(choice) {
  sessionStorage.setItem("team", JSON.stringify(choice));
  location.reload();
}

// The selected team stays in the list after a removal, so that no card goes to another account unnoticed.
function renderSelector(teams) {
  const isSelected = (choice) => choice?.account === team?.account;
  const choices = [null, ...teams];
  if (!choices.some(isSelected)) choices.push(team);
  selector.replaceChildren(...choices.map((choice) =>
    createElement("option", { selected: isSelected(choice) }, choice ? `Team ${choice.name}` : "My account")));
  selector.hidden = choices.length === 1;
  selector.onchange = () => selectTeam(choices[selector.selectedIndex]);
}

export async function refreshTeams() {
  const { teams, warning } = await callApi("list-teams").catch((error) => ({ teams: [], warning: error.message }));
  getElement("team-warning").textContent = formatMessage(warning);
  const isRemoved = team && !warning && !teams.some(({ account }) => account === team.account);
  getElement("removal-notice").textContent = isRemoved
    ? `You are no longer a member of team ${team.name}. Choose another account above.` : "";
  if (isRemoved) getElement("members-section").hidden = true;
  renderSelector(teams);
}

async function removeMember({ account }) {
  if (!confirm(`Remove ${account}? The links that this member has already seen still work.`)) return;
  await callApi("remove-member", { account });
  await refreshMembers();
}

function createMemberItem(member) {
  const facts = [member.role, `spent ${formatAmount(member.spent)}`];
  if (member.account === state.account.id) facts.unshift("you");
  if (member.role !== "reader") facts.push(member.budget === null ? "no limit" : `budget ${formatAmount(member.budget)}`);
  if (member.rejected_record_count) facts.push(`REJECTED: ${formatCount(member.rejected_record_count, "change")}`);
  return createElement("li", {},
    createElement("span", {}, createElement("code", {}, member.account), createElement("br"), facts.join(" · ")),
    createButton("Change", () => {
      memberForm.elements.account.value = member.account;
      memberForm.elements.role.value = member.role;
      memberForm.elements.budget.focus();
    }),
    createButton("Remove", () => removeMember(member)));
}

async function refreshMembers() {
  const { members, role } = await callApi("list-members");
  getElement("members").replaceChildren(...members.map(createMemberItem));
  for (const element of [memberForm, ...getElement("members").querySelectorAll("button")]) element.hidden = role !== "owner";
}

export function showTeams() {
  getElement("members-section").hidden = !team;
  getElement("members").replaceChildren();
  if (team) runAction(getElement("members"), refreshMembers);
  refreshTeams();
}

renderSelector([]);
getElement("team-account-id").textContent = team?.account ?? "";
for (const method of ["create-team", "join-team"]) {
  const form = getElement(`${method}-form`);
  setAction(form, async () => selectTeam(await callApi(method, Object.fromEntries(new FormData(form)))));
}
setAction(memberForm, async () => {
  const fields = Object.fromEntries(new FormData(memberForm));
  await callApi("set-member", { ...fields, budget: addCurrency(fields.budget) });
  memberForm.reset();
  await refreshMembers();
});
