// Polls this coordinator and draws the run.

import { drawChart, drawLoss } from "./chart.js";
import { byId, capitalized, clock, count, counted, duration, html, slotName } from "./dom.js";
import { drawIncidents } from "./incidents.js";
import { drawMachines } from "./machines.js";
import { chosenGroup, drawMap } from "./map.js";
import { drawProfile } from "./profile.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const RESYNCS_SHOWN_MAX = 6;

function drawBanner(state, title, summary, hint) {
  byId("banner").className = state;
  byId("state").textContent = title;
  byId("summary").textContent = summary;
  byId("hint").textContent = hint;
  document.title = `${title} · Spareline`;
}

function drawState(status) {
  const quiet = ["training", "reduced"].includes(status.state) && !status.warnings.length;
  const hint = status.hint ?? (quiet ? "No action is needed." : "");
  drawBanner(status.state, capitalized(status.state), status.summary, capitalized(hint));
  const { restore } = status;
  byId("progress").hidden = !restore;
  if (restore) {
    const replayed = (restore.at - restore.from) / Math.max(1, status.step - restore.from);
    byId("progress").value = restore.at > restore.from ? replayed : restore.loaded;
  }
  byId("warnings").replaceChildren(...status.warnings.map((warning) => html("li", {}, warning)));
  byId("run").textContent = status.run;
  const coordinator = ({ name, address, role }) =>
    html("li", { class: role, title: address }, `${name} ${role}`);
  byId("coordinators").replaceChildren(...status.coordinators.map(coordinator));
  byId("source").textContent =
    `As ${status.coordinator} saw it at ${clock(Date.now() / 1000)} · ` +
    `generation ${status.generation} · term ${status.term} · log index ${count(status.index)}`;
}

const tile = (label, figure, note, tone = "") =>
  html(
    "div",
    { class: tone },
    html("dt", {}, label),
    html("dd", { class: "figure" }, figure),
    html("dd", { class: "faint" }, note),
  );

function tierTile(label, tier, { checkpoints, step_s }) {
  if (!tier) return tile(label, "–", "this run has no store");
  const late = checkpoints.every_steps > 0 && tier.age_steps > 3 * checkpoints.every_steps;
  const tone = late ? "warn" : "";
  if (tier.step === null) return tile(label, "none yet", `${counted(tier.age_steps, "step")} unsaved`, tone);
  const replay = step_s ? ` · ${duration(tier.age_steps * step_s)} behind` : "";
  return tile(label, counted(tier.age_steps, "step"), `step ${count(tier.step)}${replay}`, tone);
}

function dataTile({ skipped, checks }) {
  const note = `${count(checks.recomputed)} recomputed · ${count(checks.caught)} found wrong`;
  return tile("Batches skipped", count(skipped.total), note, 2 * skipped.budget_used > skipped.budget ? "warn" : "");
}

function drawTiles(status, timeline) {
  const { host_counts, participants, groups, step_s } = status;
  const [cause, lost] = Object.entries(timeline.lost_to).reduce((a, b) => (b[1] > a[1] ? b : a));
  const mostly = lost > 0 ? ` · ${cause.replace("_", " ")} ${duration(lost)}` : "";
  const goodput = timeline.goodput === null ? "–" : `${(100 * timeline.goodput).toFixed(1)}%`;
  const loss = status.loss === null ? "" : ` · loss ${status.loss.toPrecision(4)}`;
  const short = participants.length < groups && ["reduced", "paused"].includes(status.state);
  const vacant = host_counts.vacant_slots && status.state !== "stopped" ? ` · ${counted(host_counts.vacant_slots, "slot")} vacant` : "";
  byId("tiles").replaceChildren(
    tile("Committed step", count(status.step), step_s ? `${duration(step_s)} a step${loss}` : ""),
    tile("Groups training", `${participants.length} of ${groups}`, `pauses below ${status.min_groups}`, short ? status.state : ""),
    tile("Goodput, at its own pace", goodput, `${duration(timeline.lost_s)} lost in ${duration(timeline.watched_s)}${mostly}`),
    tile("Spares ready", count(host_counts.spare), `${counted(host_counts.down, "host")} down${vacant}`, vacant && "warn"),
    dataTile(status),
    tierTile("Checkpoint age, disks", status.checkpoints.disks, status),
    tierTile("Checkpoint age, store", status.checkpoints.store, status),
  );
}

function drawResyncs({ resyncs, host_counts }) {
  const item = ({ host, slot, recovery_source, progress }) =>
    html(
      "li",
      {},
      html(
        "div",
        { class: "row" },
        html("strong", {}, slotName(slot)),
        html("span", { class: "grow faint" }, recovery_source ? `${host}, from ${recovery_source}` : host),
        `${Math.floor(100 * progress)}%`,
      ),
      html("progress", { value: progress }),
    );
  const more = host_counts.resyncing - RESYNCS_SHOWN_MAX;
  const rest = more > 0 ? [html("li", { class: "faint" }, `and ${more} more`)] : [];
  byId("resyncs-card").hidden = resyncs.length === 0;
  byId("resyncs").replaceChildren(...resyncs.slice(0, RESYNCS_SHOWN_MAX).map(item), ...rest);
}

function describeChange({ rewound_to, rolled_back_to, resized_to, min_groups }) {
  if (rolled_back_to !== undefined) return `rolled back to the state of step ${count(rolled_back_to)}`;
  if (rewound_to !== undefined) return `rewound to the state of step ${count(rewound_to)}`;
  if (resized_to !== undefined) return `resized to ${counted(resized_to, "group")}`;
  return min_groups ? `min_groups changed from ${min_groups[0]} to ${min_groups[1]}` : "new settings in the script";
}

function drawPlan({ plan_events, checkpoints, step, updates }) {
  const lines = plan_events.map((event) => `Step ${count(event.step)}: ${describeChange(event.kind)}`).reverse();
  if (updates < step) lines.unshift(`The model has had ${counted(updates, "update")} in ${counted(step, "step")}`);
  if (checkpoints.pinned.length) lines.unshift(`Pinned checkpoints: ${checkpoints.pinned.map(count).join(" · ")}`);
  byId("plan-card").hidden = lines.length === 0;
  byId("plan").replaceChildren(...lines.map((line) => html("li", {}, line)));
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response.json();
}

function draw(status, timeline) {
  document.body.classList.toggle("stale", !status.current);
  drawState(status);
  drawTiles(status, timeline);
  drawResyncs(status);
  drawPlan(status);
  drawMachines(status);
  drawProfile(status);
  drawMap(status);
  drawIncidents(timeline);
  drawChart(byId("chart"), timeline[byId("range").value], timeline);
  const losses = timeline[byId("range").value].filter((point) => point.loss !== null);
  byId("loss-card").hidden = losses.length < 2;
  if (losses.length >= 2) drawLoss(byId("loss"), losses);
}

// Marks the page as stale, so that old figures are not taken for live ones.
function drawSilence(error) {
  document.body.classList.add("stale");
  const hint = "The run may be fine: open another coordinator's page, or run `spareline status`.";
  drawBanner("unreachable", "No answer", `This coordinator does not answer (${error.message})`, hint);
}

const overview = () => get(chosenGroup() === undefined ? "overview" : `overview/${chosenGroup()}`);
const refresh = () => Promise.all([overview(), get("timeline")]).then((both) => draw(...both), drawSilence);

async function poll() {
  try {
    await refresh();
  } finally {
    setTimeout(poll, POLL_MS);
  }
}

byId("range").addEventListener("change", refresh);
window.addEventListener("hashchange", refresh);
poll();
