// The panels of nodes and controllers, and the availability of shards that follows from them.

import { runStatement } from "./api.js";
import { createElement, getElement, setOmission, setSummary, setText } from "./elements.js";
import { patchChildren } from "./patch.js";

let workers = [];
let deadWorkerNames = new Set();
let hasLeadingController = false;

export const getWorkers = () => workers;

// Without a leading controller, the coordinator contacts each node itself.
export const fetchNodes = () => runStatement(hasLeadingController ? "nodes" : "probed_nodes");

export function getNodeState(node) {
  if (node.is_unreachable) return "unreachable";
  if (!node.is_alive) return "down";
  if (node.is_suspected) return "suspected";
  if (node.is_leader) return "leader";
  return node.is_draining ? "draining" : "";
}

export const isHealthy = (node) => getNodeState(node) === "";

const countAlive = (nodes) => nodes.filter((node) => node.is_alive).length;

// Returns "" unless the shard certainly refuses requests.
export function findUnavailabilityReason({ primary_worker: primary, replica_workers: replicas }) {
  const deadCount = replicas.filter((name) => deadWorkerNames.has(name)).length;
  // During a move, the list includes a replica that does not vote yet, so half can be a majority.
  if (2 * deadCount > replicas.length) return `${deadCount} of its ${replicas.length} replicas are down`;
  return deadWorkerNames.has(primary) ? "its primary is down" : "";
}

function renderLabels(sectionId, nodes) {
  patchChildren(getElement(sectionId).querySelector(".content"), ...nodes.map((node) => {
    const state = getNodeState(node);
    const title = `${node.role} at ${node.address}${node.zone ? ` in zone ${node.zone}` : ""}`;
    const name = node.name ?? title;
    return createElement("span", { key: name, className: `node ${state}`, title },
      state === "" ? name : `${name}: ${state}`);
  }));
}

export function renderNodes(nodes) {
  workers = nodes.filter((node) => node.role === "worker");
  deadWorkerNames = new Set(workers.filter((node) => !node.is_alive).map((node) => node.name));
  setSummary("nodes", `${countAlive(nodes)} of ${nodes.length} alive`);
  const hasDeadCoordinator = nodes.some((node) => node.role === "coordinator" && !node.is_alive);
  setOmission("statements", hasDeadCoordinator ? "a coordinator is down" : "");
  renderLabels("nodes", [...nodes.filter((node) => !isHealthy(node)), ...nodes.filter(isHealthy)]);
}

export function renderControlNodes(nodes) {
  // A controller that is down cannot report its name, which is needed after a reload too.
  for (const node of nodes) {
    const key = `tessera-name-${node.address}`;
    if (node.name === null) node.name = sessionStorage.getItem(key);
    else sessionStorage.setItem(key, node.name);
  }
  hasLeadingController = nodes.some((node) => node.is_leader);
  const describeRole = (role) => {
    const members = nodes.filter((node) => node.role === role);
    return members.length === 0 ? "unknown" : `${countAlive(members)} of ${members.length} alive`;
  };
  setSummary("control_nodes",
    `controllers: ${describeRole("controller")}; etcd: ${describeRole("etcd")}`);
  setText("control_nodes", ".alert", hasLeadingController ? ""
    : "No controller leads, so shards can neither fail over nor move. " +
      "A controller needs a majority of etcd to lead.");
  renderLabels("control_nodes", nodes);
}
