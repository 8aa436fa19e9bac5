// The machines that are latest or have failed most, and the cordons.

import { byId, counted, duration, html } from "./dom.js";

const SHOWN_MAX = 6;

const item = (name, note, figures) =>
  html("li", { class: "row" }, html("strong", {}, name), html("span", { class: "grow faint" }, note), figures);

function suspect({ machine, domain, worst_host, lateness, late_in, cost_s, remedy, evictions, versions }) {
  const verdict = remedy && `cost ${duration(cost_s)} in ${late_in}: ${remedy.replace("_", " ")}`;
  const figures = [lateness > 0 && `${Math.round(100 * lateness)}% late${late_in && !remedy ? ` in ${late_in}` : ""}`, verdict, evictions > 0 && counted(evictions, "eviction")];
  const notes = [domain, worst_host, versions].filter((note) => note && note !== machine);
  return item(machine, notes.join(" · "), figures.filter(Boolean).join(" · "));
}

export function drawMachines({ suspects, cordons }) {
  const items = [
    ...suspects.slice(0, SHOWN_MAX).map(suspect),
    ...cordons.slice(0, SHOWN_MAX).map(({ name, reason }) => item(name, reason, "cordoned")),
  ];
  byId("machines-card").hidden = items.length === 0;
  byId("machines").replaceChildren(...items);
}
