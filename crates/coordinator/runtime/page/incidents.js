// What went wrong, newest first: each incident's cause, phases and cost.

import { byId, clock, count, duration, html } from "./dom.js";

const SHOWN_MAX = 50;
const PHASES = { vacant: "waiting for a host", loading: "loading the checkpoint" };

export const headline = (incident) => incident.causes[0] ?? "A step was late, with no host to blame";

function phases(incident, now) {
  const ends = [...incident.phases.slice(1).map((phase) => phase.started_t), incident.ended_t ?? now];
  const spans = incident.phases.map(({ kind, started_t }, n) => ({ kind, s: ends[n] - started_t }));
  const total = spans.reduce((sum, span) => sum + span.s, 1e-9);
  const bar = ({ kind, s }) => {
    const piece = html("i", { class: kind });
    piece.style.flexGrow = s / total;
    return piece;
  };
  const label = ({ kind, s }) =>
    html("span", { class: `phase ${kind}` }, `${PHASES[kind] ?? kind} ${duration(s)}`);
  return [
    html("div", { class: "phases" }, ...spans.map(bar)),
    html("p", { class: "faint" }, ...spans.map(label)),
  ];
}

function item(incident, now) {
  const open = incident.ended_t === null;
  const more = incident.causes_left_out ? [`and ${incident.causes_left_out} more`] : [];
  const cost = `cost ${duration(incident.cost_s)}${open ? " so far" : ""}`;
  return html(
    "li",
    { class: open ? "open" : "" },
    html(
      "div",
      { class: "row" },
      html("span", { class: "number" }, `${incident.id}`),
      html("strong", { class: "grow" }, headline(incident)),
    ),
    ...[...incident.causes.slice(1), ...more].map((cause) => html("p", { class: "faint" }, cause)),
    ...phases(incident, now),
    html("p", { class: "faint" }, `${clock(incident.started_t)} · step ${count(incident.step)} · ${cost}`),
  );
}

export function drawIncidents({ incidents, now_t }) {
  const open = incidents.filter((incident) => incident.ended_t === null);
  const ended = incidents.filter((incident) => incident.ended_t !== null);
  const shown = [...open.reverse(), ...ended.reverse()].slice(0, SHOWN_MAX);
  const none = html("li", { class: "faint" }, "None since this coordinator started.");
  byId("incidents").replaceChildren(...(shown.length ? shown.map((i) => item(i, now_t)) : [none]));
  byId("incidents-note").textContent = open.length ? `${open.length} open` : "cost: training time lost";
}
