// Plots sensors, one below the other, each on an axis of its own and all over one period.

import { present, wasUnanswered } from "./answers.js";
import { literal, NoAnswer, signalLane, sql } from "./api.js";
import { timeChart } from "./chart.js";
import { byId, el } from "./dom.js";
import { count, moment } from "./format.js";
import { runStatement, withdraw } from "./query.js";
import { fetchTrace, whereClause } from "./trace.js";

/** @typedef {import('./trace.js').Period} Period */

const PERIOD_MIN_US = 1000;
const LABEL_DIGITS_MIN = 7;
const nextSignal = signalLane();
/** @type {string[][]} each one's source, db, key and field */
let sensors = [];
/** @type {Array<ReturnType<typeof timeChart>>} */
let charts = [];
/** @type {Period|undefined} what was dragged over, until the user zooms out */
let zoom;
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
 * The period picked in the list, by the office's clock. None if there is nothing in all time.
 * @param {AbortSignal} signal
 */
async function pickedPeriod(signal) {
  const length = byId("period").value;
  const statements = length
    ? [`SELECT epoch_us(now() - INTERVAL ${literal(length)}), epoch_us(now())`]
    : sensors.map(
        (sensor) =>
          `SELECT epoch_us(min(time)), epoch_us(max(time)) FROM samples ${whereClause(sensor)}`,
      );
  const pending = statements.map((statement) => sql(statement, signal));
  const ends = (await Promise.allSettled(pending))
    .flatMap((answer) => (answer.status === "fulfilled" ? answer.value.rows[0] : []))
    .filter((end) => typeof end === "number");
  if (ends.length > 0) return periodOf(Math.min(...ends), Math.max(...ends));
  // Gives the first failure, if that is the reason.
  await Promise.all(pending);
}

/**
 * @param {string[]} sensor
 * @param {PromiseSettledResult<Awaited<ReturnType<typeof fetchTrace>>>} fetched
 * @param {Period} period
 * @param {number} digits
 */
function draw([source, db, key, field], fetched, period, digits) {
  const name = el("p", el("strong", field), ` ${key} `, el("span.dim", `${source} ${db}`));
  const figure = el("figure", name);
  byId("trend-chart").append(figure);
  if (fetched.status === "rejected") return figure.append(el("p.problem", fetched.reason.message));
  const { points, heights, format, isWhole, reason } = fetched.value;
  if (reason) figure.append(el("p.dim", `The line is broken because ${reason}.`));
  if (points.length === 0) return figure.append(el("p.dim", "No numbers in this period."));
  const chart = timeChart(figure, {
    height: sensors.length === 1 ? 300 : 170,
    format,
    trend: {
      range_s: [period.from_us / 1e6, period.to_us / 1e6],
      digits,
      isWhole,
      textAt: (index) => points[index]?.text,
      onZoom: (from_s, to_s) => {
        zoom = periodOf(from_s * 1e6, to_s * 1e6);
        plot(sensors);
      },
    },
  });
  chart.setData([points.map((point) => point.seconds), heights]);
  charts.push(chart);
}

/** @param {string[][]} chosen */
export function plot(chosen) {
  const signal = nextSignal();
  sensors = chosen;
  shown = undefined;
  if (rawSamples) withdraw(rawSamples, "The charts have changed. Press Raw samples as SQL again.");
  rawSamples = undefined;
  for (const chart of charts) chart.destroy();
  charts = [];
  byId("trend-chart").replaceChildren();
  byId("zoom-out").hidden = !zoom;
  byId("trend-sql").disabled = true;
  return present("trend", signal, async () => {
    if (chosen.length === 0) return { note: "Tick sensors to plot them." };
    const period = zoom ?? (await pickedPeriod(signal));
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
    for (const [index, sensor] of chosen.entries()) draw(sensor, fetched[index], period, digits);
    shown = period;
    byId("trend-sql").disabled = false;
    const samples = count(traces.reduce((sum, trace) => sum + trace.samples, 0));
    const [from, to] = [period.from_us, period.to_us].map((micros) =>
      moment(new Date(micros / 1000).toISOString()),
    );
    return {
      note: `${samples} samples from ${from} to ${to}. Drag to zoom.`,
      notices: traces.flatMap((trace) => trace.notices),
    };
  });
}

export function resumeTrend() {
  if (wasUnanswered("trend")) plot(sensors);
}

function zoomOut() {
  zoom = undefined;
  plot(sensors);
}

byId("period").onchange = zoomOut;
byId("zoom-out").onclick = zoomOut;
byId("trend-refresh").onclick = zoomOut;
byId("trend-sql").onclick = () => {
  const columns = "source, db, key, field, time, time_ns, value, int_value, text_value";
  const parts = sensors.map(
    (sensor) => `SELECT ${columns} FROM samples\n${whereClause(sensor, shown)}`,
  );
  rawSamples = `${parts.join("\nUNION ALL ")}\nORDER BY time_ns`;
  runStatement(rawSamples);
};
