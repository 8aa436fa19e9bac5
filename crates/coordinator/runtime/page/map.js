// Every slot of every group, set out by domain, and the hosts without a slot. A large run shows
// its groups, and the slots of the one that is chosen.

import { byId, count, html, slotName } from "./dom.js";

const CHIPS_MAX = 24;
const CELLS_MAX = 4096;
const CONDITIONS = ["training", "standby", "resyncing", "loading", "spare", "quarantined", "cordoned", "hung", "down", "left"];

const describe = (host) => `${host.name} in ${host.domain}: ${host.condition}${host.fault ? `, as ${host.fault}` : ""}`;

export const chosenGroup = () => location.hash.match(/^#g(\d{1,9})$/)?.[1];
const isOut = (id, { participants }) => participants.length > 0 && !participants.includes(id);

// A group with many hosts is drawn densely, with one column of cells for each domain.
function scale(status) {
  const domains = status.hosts_per_group / status.hosts_per_domain;
  const dense = status.groups * status.hosts_per_group > 256;
  const cell = dense ? (status.groups > 96 ? 4 : 6) : 18;
  const domainWidth = dense ? cell + 2 : status.hosts_per_domain * (cell + 2) + 8;
  const group = Math.max(dense ? 56 : 96, Math.min(domains, 16) * domainWidth + (dense ? 10 : 6));
  return { dense, cell, group };
}

// The domain that most of these hosts are in. The others were borrowed.
function homeOf(hosts) {
  const domains = Map.groupBy(hosts.filter(Boolean), (host) => host.domain);
  return [...domains].sort((a, b) => b[1].length - a[1].length)[0]?.[0];
}

function domain(slots, assigned, absent) {
  const hosts = slots.map((slot) => assigned.get(slotName(slot)));
  const home = homeOf(hosts);
  const cells = hosts.map((host, n) =>
    html("i", {
      class: `cell ${host?.condition ?? absent} ${host && host.domain !== home ? "borrowed" : ""}`,
      title: `${slotName(slots[n])}, ${host ? describe(host) : "vacant"}`,
    }),
  );
  const label = html("small", {}, home ?? "vacant");
  return html("div", { class: "domain" }, html("div", { class: "cells" }, ...cells), label);
}

function group(id, status, assigned) {
  const slots = Array.from({ length: status.hosts_per_group }, (_, rank) => ({ group: id, rank }));
  const blocks = Map.groupBy(slots, (slot) => Math.floor(slot.rank / status.hosts_per_domain));
  // A vacant slot is not shown as a failure before a run begins or after it ends.
  const absent = ["starting", "stopped"].includes(status.state) ? "left" : "down";
  const out = isOut(id, status);
  return html(
    "div",
    { class: out ? "group out" : "group" },
    html("p", {}, html("span", {}, `g${id}`), out && html("span", {}, "out")),
    html("div", { class: "domains" }, ...[...blocks.values()].map((block) => domain(block, assigned, absent))),
  );
}

function groupLink(id, status) {
  const out = isOut(id, status);
  const label = html("p", {}, html("span", {}, `g${id}`), out && html("span", {}, "out"));
  return html("a", { class: out ? "group out" : "group", href: `#g${id}`, title: "Show its hosts" }, label);
}

function pool(hosts) {
  const cell = (host) => html("i", { class: `cell ${host.condition}`, title: describe(host) });
  const chip = (host) =>
    html("span", { class: "chip" }, cell(host), host.name, host.domain !== host.name && html("span", { class: "faint" }, host.domain));
  hosts.sort((a, b) => a.domain.localeCompare(b.domain, "en", { numeric: true }));
  return hosts.map(hosts.length <= CHIPS_MAX ? chip : cell);
}

function legend(status) {
  const entry = (kind, words) => html("li", {}, html("i", { class: `cell ${kind}` }), words);
  const present = CONDITIONS.filter((condition) => status.host_counts[condition] > 0);
  const entries = present.map((kind) => entry(kind, `${count(status.host_counts[kind])} ${kind}`));
  const borrowed = document.querySelectorAll("#groups .borrowed").length;
  return borrowed ? [...entries, entry("training borrowed", `${borrowed} borrowed`)] : entries;
}

let drawn;

export function drawMap(status) {
  // Redrawing thousands of cells each second would also dismiss the tooltip being read.
  const picture = JSON.stringify([location.hash, status.state, status.groups, status.participants, status.host_counts, status.hosts.map((h) => [h.name, h.slot, h.condition])]);
  if (picture === drawn) return;
  drawn = picture;

  const total = CONDITIONS.reduce((sum, condition) => sum + status.host_counts[condition], 0);
  const large = status.hosts.length < total || status.groups * status.hosts_per_group > CELLS_MAX;
  const { dense, cell, group: groupWidth } = large ? { dense: false, cell: 10, group: 72 } : scale(status);
  const assigned = new Map(status.hosts.filter((h) => h.slot).map((h) => [slotName(h.slot), h]));
  const groups = byId("groups");
  groups.classList.toggle("dense", dense);
  groups.style.setProperty("--cell", `${cell}px`);
  groups.style.setProperty("--group", `${groupWidth}px`);
  groups.classList.toggle("large", large);
  const draw = (_, id) => (large && id !== Number(chosenGroup()) ? groupLink : group)(id, status, assigned);
  groups.replaceChildren(...Array.from({ length: status.groups }, draw));

  const unassigned = status.hosts.filter((host) => !host.slot);
  byId("pool-title").textContent = unassigned.length ? "Hosts without a slot, by domain" : "";
  byId("pool").replaceChildren(...pool(unassigned));
  byId("host_counts").replaceChildren(...legend(status));
}
