// The panels of nodes and controllers, and the availability of shards that follows from them.

import { runStatement } from "./api.js";
import { createElement, getElement, setOmission, setSummary, setText } from "./elements.js";
import { patchChildren } from "./patch.js";

let workers = [];
let deadWorkerNames = new Set();
let abandonedWorkerNames = new Set();
let unconfirmedWorkerNames = new Set();
let hasLeadingController = false;

export const getWorkers = () => workers;

// Without a leading controller, the coordinator contacts each node itself.
export const fetchNodes = () => runStatement(hasLeadingController ? "nodes" : "probed_nodes");

export function getNodeState(node) {
  if (node.is_unreachable) return "unreachable";
  if (!node.is_alive) return "down";
  if (node.is_unconfirmed) return "unconfirmed";
  if (node.is_suspected) return "suspected";
  if (node.is_leader) return "leader";
  return node.is_draining ? "draining" : "";
}

export const isHealthy = (node) => getNodeState(node) === "";

const countAlive = (nodes) => nodes.filter((node) => node.is_alive).length;

// Returns "" if a majority of `replicas` is alive. Abandoned workers are not members.
function describeDeadMajority(replicas) {
  const members = replicas.filter((name) => !abandonedWorkerNames.has(name));
  const deadCount = members.filter((name) => deadWorkerNames.has(name)).length;
  if (members.length === 0) return "all of its replicas are abandoned";
  return 2 * deadCount < members.length ? ""
    : `${deadCount} of its ${members.length} replicas are down`;
}

// Returns "" unless the shard certainly refuses requests. `has_majority` is current only while a
// controller leads, so the dead replicas are counted here too.
export function findUnavailabilityReason(shard) {
  const replicas = shard.replica_workers;
  // The replicas that a move has added can be members or not.
  const oldReplicas = replicas.slice(0, replicas.length - shard.added_replica_count);
  const reason = describeDeadMajority(replicas) && describeDeadMajority(oldReplicas);
  if (reason) return reason;
  if (!shard.has_majority && !replicas.some((name) => unconfirmedWorkerNames.has(name))) {
    return "too few of its replicas are alive and current";
  }
  return deadWorkerNames.has(shard.primary_worker) ? "its primary is down" : "";
}

function renderLabels(sectionId, nodes) {
  patchChildren(getElement(sectionId).querySelector(".content"), ...nodes.map((node) => {
    const state = getNodeState(node);
    const title = `${node.role} at ${node.address}${node.zone ? ` in zone ${node.zone}` : ""}` +
      (node.is_quorum_member ? ", member of the timestamp quorum" : "");
    const name = node.name ?? title;
    const className = `node ${state}${node.is_quorum_member ? " quorum-member" : ""}`;
    return createElement("span", { key: name, className, title },
      state === "" ? name : `${name}: ${state}`);
  }));
}

export function renderNodes(nodes) {
  workers = nodes.filter((node) => node.role === "worker");
  deadWorkerNames = new Set(workers.filter((node) => !node.is_alive).map((node) => node.name));
  abandonedWorkerNames =
    new Set(workers.filter((node) => node.is_abandoned).map((node) => node.name));
  unconfirmedWorkerNames =
    new Set(workers.filter((node) => node.is_unconfirmed).map((node) => node.name));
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
