// The login, and the refresh of each panel.

import {
  renderHotKeys, renderLockWaits, renderPreparedTransactions, renderStatements,
} from "./activity.js";
import {
  discardToken, hasToken, logIn, revokeToken, runStatement, storeExpiryReason, takeExpiryReason,
  QUERY_CANCELED, UnreachableError,
} from "./api.js";
import { renderArchive } from "./archive.js";
import { renderThroughput } from "./charts.js";
import { renderMoves, renderShards, setMovePermission } from "./cluster.js";
import { createElement, createLink, getElement } from "./elements.js";
import { fetchNodes, renderControlNodes, renderNodes } from "./nodes.js";
import { setRefreshFailure } from "./staleness.js";

const UNAUTHORIZED = 401;
// The name of a statement and its section, its renderer, the refresh interval in seconds, and
// optionally a function that fetches the rows instead.
const PANELS = [
  ["nodes", renderNodes, 2, fetchNodes],
  ["control_nodes", renderControlNodes, 2],
  ["throughput", renderThroughput, 2],
  ["shards", renderShards, 2],
  ["hot_keys", renderHotKeys, 2],
  ["moves", renderMoves, 1],
  ["prepared_xacts", renderPreparedTransactions, 2],
  ["lock_waits", renderLockWaits, 2],
  ["archive", renderArchive, 5],
  ["statements", renderStatements, 10],
];

const sleepFor = (seconds) => new Promise((resolve) => setTimeout(resolve, seconds * 1000));

// Removes the token and all data without waiting for the coordinator.
function endLogin() {
  discardToken();
  document.body.replaceChildren(createElement("p", { id: "logout-result" },
    "You are logged out. ", createLink("Log in", () => location.reload())));
}

// Each panel has its own requests, so that one view that hangs or fails leaves the others current.
async function refreshPanel(name, renderRows, intervalSeconds, fetchRows = runStatement) {
  while (hasToken()) {
    // A hidden page sends nothing, which lets its login expire.
    let failure = "the page was hidden";
    if (!document.hidden) {
      try {
        const rows = await fetchRows(name);
        if (!hasToken()) return;
        renderRows(rows);
        failure = "";
      } catch (error) {
        if (!hasToken()) return;
        if (error.status === UNAUTHORIZED) {
          endLogin();
          storeExpiryReason(error.message);
          return location.reload();
        }
        const isControllerTimeout = name === "moves" && error.sqlstate === QUERY_CANCELED;
        failure = isControllerTimeout ? "no leading controller has answered" : error.message;
        // A panel with a long interval would look current until its own request has failed.
        if (error instanceof UnreachableError) {
          for (const [otherName] of PANELS) setRefreshFailure(otherName, failure);
        }
      }
    }
    setRefreshFailure(name, failure);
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

function showLogin({ message }) {
  getElement("login").hidden = false;
  getElement("login-error").textContent = message;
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
getElement("logout").onclick = () => {
  // A reload would replace the page with a browser error if the coordinator is unreachable.
  revokeToken().then(() => location.reload(), () => {});
  endLogin();
};

if (hasToken()) showDashboard().catch(showLogin);
else showLogin({ message: takeExpiryReason() });
