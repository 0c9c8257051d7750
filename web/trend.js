// Plots sensors. Each bucket gives its lowest and highest sample, so that no spike is lost.

import { present } from "./answers.js";
import { literal, sqlLane } from "./api.js";
import { timeChart } from "./chart.js";
import { byId } from "./dom.js";
import { count } from "./format.js";

const BUCKETS = 600;
const run = sqlLane();
/** @type {string[][]} each one's source, db, key and field */
let sensors = [];
/** @type {ReturnType<typeof timeChart>|undefined} */
let chart;
/** The condition on `time` of the last zoom, if any. */
let zoom = "";

/** @param {string[]} sensor */
function samplesOf(sensor) {
  const period = byId("period").value;
  const tests = ["source", "db", "key", "field"].map(
    (column, index) => `${column} = ${literal(sensor[index])}`,
  );
  if (zoom || period)
    tests.push(zoom || `time BETWEEN now() - INTERVAL ${literal(period)} AND now()`);
  return `FROM samples WHERE ${tests.join(" AND ")}`;
}

/**
 * @param {string[]} sensor
 * @param {number} index
 */
function extremesOf(sensor, index) {
  return `(WITH bounds AS (SELECT min(time_ns) AS since, max(time_ns) AS until ${samplesOf(sensor)})
    SELECT ${index}, arg_min(time_ns, value) / 1e9, min(value), arg_max(time_ns, value) / 1e9, max(value), count(*)
    FROM bounds, (SELECT time_ns, value ${samplesOf(sensor)} AND isfinite(value))
    GROUP BY floor((time_ns / 1 - since) / (until / 1 - since + 1) * ${BUCKETS}))`;
}

/** @param {number[][]} rows */
function draw(rows) {
  const lines = sensors.map((_, index) => {
    const points = rows
      .filter((row) => row[0] === index)
      .flatMap((row) => [row.slice(1, 3), row.slice(3, 5)]);
    points.sort((a, b) => a[0] - b[0]);
    return /** @type {[number[], number[]]} */ ([
      points.map((point) => point[0]),
      points.map((point) => point[1]),
    ]);
  });
  chart = timeChart("trend-chart", {
    labels: sensors.map(([source, , key, field]) => `${source} ${key} ${field}`),
    height: 300,
    joinGaps: true,
    onZoom: (from, to) => {
      zoom = `time BETWEEN to_timestamp(${from}) AND to_timestamp(${to})`;
      plot(sensors);
    },
  });
  chart.setData(uPlot.join(lines));
}

/** @param {string[][]} chosen */
export function plot(chosen) {
  sensors = chosen;
  chart?.destroy();
  chart = undefined;
  const statement = sensors.map(extremesOf).join(" UNION ALL ") || "SELECT 1 WHERE false";
  return present("trend", run(statement), (answer) => {
    const rows = /** @type {number[][]} */ (answer.rows);
    if (sensors.length === 0) return "Tick sensors to plot them.";
    if (rows.length === 0) return "No numbers in this period.";
    draw(rows);
    return `${count(rows.reduce((sum, row) => sum + row[5], 0))} samples. Drag to zoom.`;
  });
}

byId("period").onchange = byId("trend-refresh").onclick = () => {
  zoom = "";
  plot(sensors);
};

byId("trend-sql").onclick = () => {
  const parts = sensors.map(
    (sensor) => `SELECT source, key, field, time, value, text_value ${samplesOf(sensor)}`,
  );
  if (parts.length > 0) byId("sql").value = `${parts.join("\nUNION ALL ")}\nORDER BY time`;
};
