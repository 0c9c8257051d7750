// Plots sensors, one below the other or on one chart, all over one period.

import { present, wasUnanswered } from "./answers.js";
import { literal, NoAnswer, signalLane, sql } from "./api.js";
import { timeChart } from "./chart.js";
import { saveComtrade } from "./comtrade.js";
import { byId, el, sensorName } from "./dom.js";
import { clockIn, count, moment, readClock } from "./format.js";
import { runStatement, withdraw } from "./query.js";
import { fetchTrace, instant, readOff, whereClause } from "./trace.js";
import { saveView, view } from "./view.js";

/** @typedef {import('./trace.js').Period} Period */
/** @typedef {Awaited<ReturnType<typeof fetchTrace>>} Trace */

const PERIOD_MIN_US = 1000;
/** Or a line would be drawn through its hole from the next point of another line on. */
const WIDEN_HOLES = 2;
const NEAR_PARTS = 300;
const LABEL_DIGITS_MIN = 7;
const ENDS = /** @type {const} */ ([
  ["from", "from_us"],
  ["to", "to_us"],
]);
const nextSignal = signalLane();
/** @type {Array<ReturnType<typeof timeChart>>} */
let charts = [];
/** @type {Period|undefined} what the charts show */
let shown;
/** @type {string|undefined} the statement for the samples that the charts show, once asked for */
let rawSamples;

/**
 * @param {number} from_us
 * @param {number} to_us
 */
function periodOf(from_us, to_us) {
  const margin = Math.max(0, PERIOD_MIN_US - (to_us - from_us)) / 2;
  return { from_us: Math.floor(from_us - margin), to_us: Math.ceil(to_us + margin) };
}

/**
 * The times of its first and last sample. Only those under former names need to be read.
 * @param {string[]} sensor
 * @param {AbortSignal} signal
 */
async function extentOf(sensor, signal) {
  const where = whereClause(sensor);
  const ends = "epoch_us(min(time)), epoch_us(max(time))";
  const [own] = (await sql(`SELECT ${ends} FROM samples ${where}`, signal)).rows;
  const later = own[1] === null ? "" : `AND time >= ${instant(Number(own[1]))}`;
  return sql(
    `SELECT ${ends} FROM ((SELECT time FROM readings ${where} LIMIT 1)
                          UNION ALL SELECT time FROM readings ${where} ${later})`,
    signal,
  );
}

/**
 * The period picked in the list, by the office's clock. None if there is nothing in all time.
 * @param {AbortSignal} signal
 */
async function pickedPeriod(signal) {
  const length = byId("period").value;
  const pending = length
    ? [sql(`SELECT epoch_us(now() - INTERVAL ${literal(length)}), epoch_us(now())`, signal)]
    : view.sensors.map((sensor) => extentOf(sensor, signal));
  const ends = (await Promise.allSettled(pending))
    .flatMap((answer) => (answer.status === "fulfilled" ? answer.value.rows[0] : []))
    .filter((end) => typeof end === "number");
  if (ends.length > 0) return periodOf(Math.min(...ends), Math.max(...ends));
  // Gives the first failure, if that is the reason.
  await Promise.all(pending);
}

/**
 * @param {HTMLElement} figure
 * @param {Array<Trace & {sensor: string[]}>} traces
 * @param {Period} period
 * @param {number} digits
 */
function chartIn(figure, traces, period, digits) {
  /** @type {uPlot.AlignedData[]} */
  const tables = traces.map(({ points, heights }) => [
    points.map((point) => point.seconds),
    heights,
  ]);
  const data =
    traces.length === 1
      ? tables[0]
      : uPlot.join(
          tables,
          tables.map(() => [WIDEN_HOLES, WIDEN_HOLES]),
        );
  const clock = (/** @type {number} */ at) => clockIn(at, byId("zone").value).slice(11, 23);
  const lines = traces.map(({ sensor, points, format, isWhole, isRescaled, unit }) => {
    if (traces.length === 1) {
      const textAt = (/** @type {number} */ at) =>
        points[at] && readOff(points[at], points[at].seconds, clock);
      return { format, isWhole, textAt };
    }
    const label = sensor.filter(Boolean).join(" ");
    const textAt = (/** @type {number} */ at) => {
      const [before, last] = [
        undefined,
        undefined,
        ...points.filter(({ seconds }) => seconds <= data[0][at]),
      ].slice(-2);
      // A lone sample is followed by a hole, which is as near the pointer.
      const isNear =
        before && data[0][at] - before.seconds < (period.to_us - period.from_us) / 1e6 / NEAR_PARTS;
      if (last?.text) return readOff(last, data[0][at], clock);
      return isNear && before.text
        ? `${before.text} at ${clock(before.sampled_at ?? before.seconds)}`
        : null;
    };
    return { format, isWhole, textAt, label, axis: isRescaled ? label : (unit ?? label) };
  });
  const chart = timeChart(figure, {
    height: traces.length === view.sensors.length || traces.length > 1 ? 300 : 170,
    lines,
    trend: {
      range_s: [period.from_us / 1e6, period.to_us / 1e6],
      digits,
      zone: byId("zone").value,
      onZoom: (from_s, to_s) => {
        view.zoom = periodOf(from_s * 1e6, to_s * 1e6);
        releaseBoxes();
        plot();
      },
    },
  });
  chart.setData(data);
  charts.push(chart);
}

/**
 * One figure for all of them.
 * @param {Array<[string[], PromiseSettledResult<Trace>]>} sensors
 * @param {Period} period
 * @param {number} digits
 */
function draw(sensors, period, digits) {
  const figure = el("figure");
  byId("trend-chart").append(figure);
  const traces = sensors.flatMap(([sensor, fetched]) => {
    if (fetched.status === "rejected") {
      figure.append(el("p", ...sensorName(sensor)), el("p.problem", fetched.reason.message));
      return [];
    }
    const { points, reason, unit, description } = fetched.value;
    figure.append(el("p", ...sensorName([...sensor, unit, description])));
    if (reason) figure.append(el("p.dim", `The line is broken because ${reason}.`));
    if (points.length === 0) figure.append(el("p.dim", "No numbers in this period."));
    return points.length === 0 ? [] : [{ ...fetched.value, sensor }];
  });
  if (traces.length > 0) chartIn(figure, traces, period, digits);
}

/**
 * Whether the zone's clock shows that time twice, as when summer time ends.
 * @param {number} seconds
 * @param {string} zone
 */
function comesTwice(seconds, zone) {
  const [own, ...others] = [0, -3600, -1800, 1800, 3600].map((shift_s) =>
    clockIn(seconds + shift_s, zone).slice(0, 23),
  );
  return others.includes(own);
}

/** Lets the next period replace what has been typed. */
function releaseBoxes() {
  for (const [id] of ENDS) byId(id).defaultValue = byId(id).value;
}

/**
 * Fills in the boxes in which nothing waits to be shown, and gives the two times for the note.
 * @param {Period} period
 */
function showPeriod(period) {
  const zone = byId("zone").value;
  return ENDS.map(([id, end]) => {
    const clock = clockIn(period[end] / 1e6, zone);
    const text = comesTwice(period[end] / 1e6, zone) ? clock : clock.slice(0, 23);
    const box = byId(id);
    if (box.value === box.defaultValue) box.value = text.replace("T", " ");
    box.defaultValue = text.replace("T", " ");
    return zone === "UTC" ? moment(clock) : moment(clock).replace("UTC", clock.slice(23));
  });
}

/** A box that was left alone keeps its exact time, which its text may not tell. */
function plotTypedPeriod() {
  const signal = nextSignal();
  return present("trend", signal, async () => {
    const [from_us, to_us] = ENDS.map(([id, end]) => {
      const { value, defaultValue } = byId(id);
      return shown && value === defaultValue ? shown[end] : readClock(value, byId("zone").value);
    });
    if (!(from_us < to_us)) throw new Error("From must be before To.");
    view.zoom = periodOf(from_us, to_us);
    releaseBoxes();
    plot();
    return { note: "" };
  });
}

export function plot() {
  const signal = nextSignal();
  const chosen = view.sensors;
  saveView();
  shown = undefined;
  if (rawSamples) withdraw(rawSamples, "The charts have changed. Press Raw samples as SQL again.");
  rawSamples = undefined;
  for (const chart of charts) chart.destroy();
  charts = [];
  byId("trend-chart").replaceChildren();
  byId("zoom-out").hidden = !view.zoom;
  byId("trend-sql").disabled = byId("trend-comtrade").disabled = true;
  return present("trend", signal, async () => {
    if (chosen.length === 0) return { note: "Tick sensors to plot them." };
    const period = view.zoom ?? (await pickedPeriod(signal));
    if (!period) return { note: "These sensors have no samples." };
    const fetched = await Promise.allSettled(
      chosen.map((sensor) => fetchTrace(sensor, period, signal)),
    );
    signal.throwIfAborted();
    if (fetched.some((trace) => trace.status === "rejected" && trace.reason instanceof NoAnswer)) {
      throw new NoAnswer();
    }
    const traces = fetched.flatMap((trace) => (trace.status === "fulfilled" ? trace.value : []));
    const lengths = traces.map(({ heights, format }) => format(Math.round(heights[0] ?? 0)).length);
    const digits = Math.max(LABEL_DIGITS_MIN, ...lengths);
    /** @type {Parameters<typeof draw>[0]} */
    const all = chosen.map((sensor, index) => [sensor, fetched[index]]);
    if (byId("one-chart").checked) draw(all, period, 0);
    else for (const one of all) draw([one], period, digits);
    shown = period;
    byId("trend-sql").disabled = byId("trend-comtrade").disabled = false;
    const samples = count(traces.reduce((sum, trace) => sum + trace.samples, 0));
    const [from, to] = showPeriod(period);
    return {
      note: `${samples} samples from ${from} to ${to}. Drag to zoom.`,
      notices: traces.flatMap((trace) => trace.notices),
    };
  });
}

export function resumeTrend() {
  if (wasUnanswered("trend")) plot();
}

function zoomOut() {
  view.zoom = undefined;
  releaseBoxes();
  plot();
}

byId("period").onchange = zoomOut;
byId("zone").onchange = plot;
byId("one-chart").onchange = plot;
byId("times").onsubmit = (event) => {
  event.preventDefault();
  plotTypedPeriod();
};
byId("trend-comtrade").onclick = () => shown && saveComtrade(view.sensors, shown, nextSignal());
byId("zoom-out").onclick = zoomOut;
byId("trend-refresh").onclick = zoomOut;
byId("trend-sql").onclick = () => {
  const columns = "source, db, key, field, time, time_ns, value, int_value, text_value, left_out";
  const parts = view.sensors.map(
    (sensor) => `SELECT ${columns} FROM readings\n${whereClause(sensor, shown)}`,
  );
  rawSamples = `${parts.join("\nUNION ALL ")}\nORDER BY time_ns`;
  runStatement(rawSamples);
};
