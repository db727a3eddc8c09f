// The login, and the refresh of each panel.

import {
  renderHotKeys, renderLockWaits, renderPreparedTransactions, renderStatements,
} from "./activity.js";
import { discardToken, hasToken, logIn, logOut, runStatement } from "./api.js";
import { renderThroughput } from "./charts.js";
import { renderMoves, renderNodes, renderShards, setMovePermission } from "./cluster.js";
import { getElement } from "./elements.js";

const UNAUTHORIZED = 401;
// The name of a statement and its section, its renderer, and the refresh interval in seconds.
const PANELS = [
  ["nodes", renderNodes, 2],
  ["throughput", renderThroughput, 2],
  ["shards", renderShards, 2],
  ["hot_keys", renderHotKeys, 2],
  ["moves", renderMoves, 1],
  ["prepared_xacts", renderPreparedTransactions, 2],
  ["lock_waits", renderLockWaits, 2],
  ["statements", renderStatements, 10],
];

const sleepFor = (seconds) => new Promise((resolve) => setTimeout(resolve, seconds * 1000));

// The reload removes all data from the page.
function endLogin() {
  discardToken();
  location.reload();
}

// Each panel has its own requests, so that one view that hangs or fails leaves the others current.
async function refreshPanel(name, renderRows, intervalSeconds) {
  const section = getElement(name);
  while (true) {
    // A hidden page sends nothing, which lets its login expire.
    if (!document.hidden) {
      let message = "";
      try {
        renderRows(await runStatement(name));
      } catch (error) {
        if (error.status === UNAUTHORIZED) return endLogin();
        message = `Not current: ${error.message}`;
      }
      section.querySelector(".error").textContent = message;
      section.classList.toggle("stale", message !== "");
    }
    await sleepFor(intervalSeconds);
  }
}

async function showDashboard() {
  const [session] = await runStatement("session");
  setMovePermission(session.is_superuser);
  getElement("identity").textContent = `${session.role_name} on database ${session.database_name}`;
  getElement("login").hidden = true;
  getElement("logout").hidden = getElement("dashboard").hidden = false;
  for (const panel of PANELS) refreshPanel(...panel);
}

function showLogin(error) {
  getElement("login").hidden = false;
  getElement("login-error").textContent = error?.message ?? "";
}

getElement("login").onsubmit = async (event) => {
  event.preventDefault();
  const { user, password, database } = event.target.elements;
  const button = event.target.querySelector("button");
  button.disabled = true;
  await logIn(user.value, password.value, database.value).then(showDashboard).catch(showLogin);
  password.value = "";
  button.disabled = false;
};
getElement("logout").onclick = () => logOut().finally(endLogin);

if (hasToken()) showDashboard().catch(showLogin);
else showLogin();
