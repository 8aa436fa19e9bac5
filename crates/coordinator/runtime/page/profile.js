// Where the time of the latest steps went, and that of the latest launch or recovery, as in `spareline profile`.

import { byId, counted, html } from "./dom.js";

const LABELS = {
  updated: "previous update",
  loaded: "batch loaded",
  computed: "pass",
  checked: "checks",
  exchanged: "exchange",
  voted: "vote",
  synced: "sum on disk",
  committed: "commit heard",
};
// Smaller uses of time are noise.
const SHARE_SHOWN_MIN = 0.005;

const ms = (seconds) => `${(1000 * seconds).toFixed(1)} ms`;
const s = (seconds) => `${seconds.toFixed(2)} s`;

const row = (tag, ...cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));

function drawUses(id, uses, unit) {
  const all = uses.reduce((sum, it) => sum + it.mean_s, 0);
  const shown = uses.filter((it) => it.mean_s > all * SHARE_SHOWN_MIN);
  byId(id).replaceChildren(
    row("th", "The mean worker", "time", "share"),
    ...shown.map((it) => row("td", `${it.kind}: ${it.what}`, unit(it.mean_s), `${((100 * it.mean_s) / all).toFixed(1)}%`)),
  );
}

function drawArrival({ launch, recoveries: [recovery] }) {
  const latest = recovery && !(launch?.step > recovery.step) ? recovery : launch;
  byId("arrival-card").hidden = !latest;
  if (!latest) return;
  const { step, groups, stages, uses, last } = latest;
  const what = latest === launch ? "launch" : "recovery";
  byId("arrival").textContent = `The ${what} of ${counted(groups.length, "group")}, up to step ${step}`;
  byId("stages").replaceChildren(
    row("th", "Finished by", "half", "90%", "the last"),
    ...stages.map((it) => row("td", it.label, s(it.half_s), s(it.p90_s), s(it.last_s))),
  );
  drawUses("arrival-uses", uses, s);
  byId("last-to-arrive").textContent = `${last.host} was last, with ${s(last.took_s)} for ${last.slow_in}`;
}

export function drawProfile({ profile, arrivals }) {
  drawArrival(arrivals);
  byId("profile-card").hidden = !profile;
  if (!profile) return;
  const { typical, uses, last, steps } = profile;
  byId("milestones").replaceChildren(
    row("th", "Finished by", "half", "90%", "the last"),
    ...typical.milestones.map((it) => row("td", LABELS[it.milestone], ms(it.half_s), ms(it.p90_s), ms(it.last_s))),
  );
  drawUses("uses", uses, ms);
  const [worst] = last;
  byId("laggard").textContent = worst
    ? `${worst.host} was last in ${worst.steps} of ${counted(steps, "step")}, by ${ms(worst.cost_s / worst.steps)} in ${worst.phase}`
    : "";
}
