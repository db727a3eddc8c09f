// Marks the sections whose figures are not current.

import { getElement, setText } from "./elements.js";

// By statement name, the error message of its last refresh, or "".
const failures = new Map();
// The sections that show the cluster map, with their statements. Only a controller updates that
// map, and only the statement "moves" fails without one.
const MAP_SECTIONS = new Map([["shards", "shards"], ["hot_shards", "shards"]]);

function markSection(sectionId, failure) {
  setText(sectionId, ":scope > .error", failure ? `Not current: ${failure}` : "");
  getElement(sectionId).classList.toggle("stale", Boolean(failure));
}

export function setRefreshFailure(statementName, failure) {
  failures.set(statementName, failure);
  markSection(statementName, failure);
  const mapFailure = failures.get("moves") && "no controller has confirmed the placement of the shards";
  for (const [sectionId, name] of MAP_SECTIONS) {
    markSection(sectionId, failures.get(name) || mapFailure);
  }
}
