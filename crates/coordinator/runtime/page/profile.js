// Where the time of the latest steps went, as in `spareline profile`.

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

const row = (tag, ...cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));

export function drawProfile({ profile }) {
  byId("profile-card").hidden = !profile;
  if (!profile) return;
  const { typical, uses, last, steps } = profile;
  byId("milestones").replaceChildren(
    row("th", "Finished by", "half", "90%", "the last"),
    ...typical.milestones.map((it) => row("td", LABELS[it.milestone], ms(it.half_s), ms(it.p90_s), ms(it.last_s))),
  );
  const all = uses.reduce((sum, it) => sum + it.mean_s, 0);
  const shown = uses.filter((it) => it.mean_s > all * SHARE_SHOWN_MIN);
  byId("uses").replaceChildren(
    row("th", "The mean worker", "time", "share"),
    ...shown.map((it) => row("td", `${it.kind}: ${it.what}`, ms(it.mean_s), `${((100 * it.mean_s) / all).toFixed(1)}%`)),
  );
  const [worst] = last;
  byId("laggard").textContent = worst
    ? `${worst.host} was last in ${worst.steps} of ${counted(steps, "step")}, by ${ms(worst.cost_s / worst.steps)} in ${worst.phase}`
    : "";
}
