// Throughput and goodput over time, with each incident marked.

import { clock, svg } from "./dom.js";
import { headline } from "./incidents.js";

const MARGIN = { left: 40, right: 42, top: 22, bottom: 20 };
const NUMBERED_MAX = 24;
const DAY_S = 86400;

// The rate between each point and the next. A stall that still lasts is drawn as far as now.
function rates(points, now) {
  const spans = points.slice(1).map((to, n) => {
    const from = points[n];
    return { from: from.t, to: to.t, rate: (to.batches - from.batches) / (to.t - from.t) };
  });
  const last = spans.at(-1);
  if (now - last.to > 2 * (last.to - last.from) + 1) spans.push({ from: last.to, to: now, rate: 0 });
  return spans;
}

// A top for the axis whose quarters are round numbers.
function ceiling(highest) {
  const unit = 10 ** Math.floor(Math.log10(highest / 4));
  return 4 * unit * [1, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10].find((n) => 4 * unit * n >= highest);
}

function axes({ x, y, start, end, top }) {
  const text = (left, down, anchor, words) =>
    svg("text", { x: left, y: down, "text-anchor": anchor }, words);
  const when = (t) =>
    end - start > DAY_S ? new Date(t * 1000).toLocaleString("en-GB").slice(0, -3) : clock(t);
  return [0, 0.25, 0.5, 0.75, 1].flatMap((fraction) => {
    const t = start + fraction * (end - start);
    const anchor = { 0: "start", 1: "end" }[fraction] ?? "middle";
    return [
      svg("line", { class: "grid", x1: x(start), x2: x(end), y1: y(fraction), y2: y(fraction) }),
      text(x(start) - 6, y(fraction) + 4, "end", `${Number((fraction * top).toPrecision(3))}`),
      text(x(end) + 6, y(fraction) + 4, "start", `${fraction * 100}%`),
      text(x(t), y(0) + 16, anchor, when(t)),
    ];
  });
}

// Newest first. Numbers that would overlap move to the left, and too many become dots.
function marks(incidents, { x, y }) {
  const numbered = incidents.length <= NUMBERED_MAX;
  let label = Infinity;
  return incidents.toReversed().map((incident) => {
    const at = x(incident.started_t);
    label = numbered ? Math.min(at, label - 19) : at;
    return svg(
      "g",
      { class: "mark" },
      svg("title", {}, `${clock(incident.started_t)} ${headline(incident)}`),
      numbered && svg("line", { x1: at, x2: at, y1: y(1), y2: y(0) }),
      svg("circle", { cx: label, cy: 10, r: numbered ? 9 : 3 }),
      numbered && svg("text", { x: label, y: 13.5, "text-anchor": "middle" }, `${incident.id}`),
    );
  });
}

export function drawChart(chart, points, timeline) {
  const { width, height } = chart.getBoundingClientRect();
  if (points.length < 2) {
    const middle = { x: width / 2, y: height / 2, "text-anchor": "middle" };
    chart.replaceChildren(svg("text", middle, "This coordinator has not seen enough steps yet."));
    return;
  }
  const spans = rates(points, timeline.now_t);
  const [start, end] = [points[0].t, spans.at(-1).to];
  const top = ceiling(1.1 * Math.max(1e-6, ...spans.map((span) => span.rate)));
  const x = (t) => MARGIN.left + ((t - start) / (end - start)) * (width - MARGIN.left - MARGIN.right);
  const y = (fraction) => MARGIN.top + (1 - fraction) * (height - MARGIN.top - MARGIN.bottom);
  const frame = { x, y, start, end, top };

  const steps = spans.map((s) => `${x(s.from)},${y(s.rate / top)} ${x(s.to)},${y(s.rate / top)}`);
  const latest = { t: end, goodput: timeline.goodput ?? 1 };
  const goodput = [...points, latest].map((point) => `${x(point.t)},${y(point.goodput)}`);
  const incidents = timeline.incidents.filter((incident) => incident.started_t >= start);
  chart.replaceChildren(
    ...axes(frame),
    svg("polygon", { class: "area", points: `${x(start)},${y(0)} ${steps} ${x(end)},${y(0)}` }),
    svg("polyline", { class: "throughput", points: steps }),
    svg("polyline", { class: "goodput", points: goodput }),
    ...marks(incidents, frame),
  );
}

export function drawLoss(chart, points) {
  const { width, height } = chart.getBoundingClientRect();
  const [start, end] = [points[0].t, points.at(-1).t];
  const losses = points.map((point) => point.loss);
  const least = Math.min(...losses);
  const range = Math.max(...losses) - least || 1;
  const x = (t) => MARGIN.left + ((t - start) / (end - start)) * (width - MARGIN.left - MARGIN.right);
  const y = (loss) => 10 + (1 - (loss - least) / range) * (height - 20);
  const level = (loss) => [
    svg("line", { class: "grid", x1: x(start), x2: x(end), y1: y(loss), y2: y(loss) }),
    svg("text", { x: x(start) - 6, y: y(loss) + 4, "text-anchor": "end" }, loss.toPrecision(3)),
  ];
  chart.replaceChildren(
    ...[0, 0.5, 1].flatMap((fraction) => level(least + fraction * range)),
    svg("polyline", { class: "loss", points: points.map((point) => `${x(point.t)},${y(point.loss)}`) }),
  );
}
