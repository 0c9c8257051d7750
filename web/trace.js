// One sensor's line over a period. The period is cut into buckets, and each gives its first, last,
// lowest and highest sample, so that the line loses no spike. `trend` has the last word on each
// bucket, since only it knows of holds, quality, aliases and delivery.

import { literal, sql } from "./api.js";
import { inFull } from "./format.js";

const BUCKETS = 600;
/** The chart library finds no ticks for an axis that reaches beyond this. */
const HEIGHT_MAX = 1e30;

/** @typedef {{from_us: number, to_us: number}} Period both ends included */
/**
 * @typedef {object} Point
 * @property {number} seconds
 * @property {string|null} text a value with all its digits, or a hole
 * @property {number} [thinned_until] up to then, the line may leave out samples that follow it
 * @property {number} [sampled_at] if it only carries an earlier sample's value on
 */
/**
 * @typedef {object} Bucket
 * @property {number} count
 * @property {Point[]} points
 * @property {boolean} [lacks_ends] its first and last sample may not be among the points
 */

/**
 * @typedef {object} Summary what `trend` says of a bucket
 * @property {number} count
 * @property {Point[]} extremes
 * @property {string|null} mean only if the sensor had a value all the time
 */

/** @param {number} micros */
export function instant(micros) {
  const whole = new Date(Math.floor(micros / 1e6) * 1000).toISOString().slice(0, 19);
  const fraction = String(((micros % 1e6) + 1e6) % 1e6).padStart(6, "0");
  return `TIMESTAMPTZ '${whole}.${fraction}Z'`;
}

/**
 * @param {string[]} sensor its source, db, key and field
 * @param {Period} [period]
 */
export function whereClause(sensor, period) {
  const tests = ["source", "db", "key", "field"].map(
    (column, index) => `${column} = ${literal(sensor[index])}`,
  );
  if (period) tests.push(`time BETWEEN ${instant(period.from_us)} AND ${instant(period.to_us)}`);
  return `WHERE ${tests.join(" AND ")}`;
}

/** @param {string} column */
function cornersOf(column) {
  return `{'seconds': [min(time_ns) / 1e9, arg_min(time_ns, ${column}) / 1e9,
                       arg_max(time_ns, ${column}) / 1e9, max(time_ns) / 1e9],
           'texts': [arg_min(${column}, time_ns), min(${column}), max(${column}),
                     arg_max(${column}, time_ns)]::VARCHAR[]}`;
}

/** @param {Period} period */
function stepOf(period) {
  return Math.ceil((period.to_us - period.from_us + 1) / BUCKETS);
}

/**
 * @param {"samples"|"readings"} table
 * @param {string[]} sensor
 * @param {Period} period
 * @param {AbortSignal} signal
 */
async function fetchBuckets(table, sensor, period, signal) {
  const { rows, notices } = await sql(
    `SELECT (epoch_us(time) - ${period.from_us}) // ${stepOf(period)}, count(*),
            if(bool_and(type <> 'float'), ${cornersOf("int_value")}, ${cornersOf("value")})
     FROM ${table} ${whereClause(sensor, period)} AND isfinite(value) GROUP BY 1`,
    signal,
  );
  const typed = /** @type {[number, number, {seconds: number[], texts: string[]}][]} */ (rows);
  /** @type {Map<number, Bucket>} */
  const buckets = new Map();
  for (const [index, count, { seconds, texts }] of typed) {
    const points = texts.map((text, corner) => ({ seconds: seconds[corner], text }));
    buckets.set(index, { count, points: points.sort((a, b) => a.seconds - b.seconds) });
  }
  return { buckets, notices: notices ?? [] };
}

/**
 * Also the value with which the period begins, and why the server cannot tell for some bucket.
 * @param {string[]} sensor
 * @param {Period} period
 * @param {AbortSignal} signal
 */
async function fetchSummaries(sensor, period, signal) {
  const [from, end] = [period.from_us, period.to_us + 1].map(instant);
  const { rows } = await sql(
    `SELECT list({'count': samples, 'mean': if(coverage = 1, mean::VARCHAR, NULL),
                  'extremes': if(min IS NULL, [],
                                 [{'seconds': epoch(min_time), 'text': min::VARCHAR},
                                  {'seconds': epoch(max_time), 'text': max::VARCHAR}])}
                 ORDER BY time_ns), arg_min(reason, time_ns),
            (SELECT coalesce(int_value::VARCHAR, value::VARCHAR)
             FROM values_at(${from}) ${whereClause(sensor)})
     FROM trend(${from}, ${end}, '${stepOf(period)} microseconds') ${whereClause(sensor)}`,
    signal,
  );
  const [summaries, reason, first] = /** @type {[Summary[]|null, string|null, string|null]} */ (
    rows[0]
  );
  return { summaries: summaries ?? [], reason, first };
}

/**
 * The samples as they are stored have more points and all digits, so they stay where `trend` agrees.
 * @param {Map<number, Bucket>} stored
 * @param {Summary[]} summaries
 */
function agreedBuckets(stored, summaries) {
  const buckets = new Map(stored);
  /** @param {Point[]} points */
  const rangeOf = (points) => {
    const values = points.map(({ text }) => Number(text));
    return `${Math.min(...values)} ${Math.max(...values)}`;
  };
  for (const [index, { count, extremes }] of summaries.entries()) {
    const own = buckets.get(index);
    if (own?.count === count && rangeOf(own.points) === rangeOf(extremes)) continue;
    const points = extremes.sort((a, b) => a.seconds - b.seconds);
    buckets.set(index, { count: points.length > 0 ? count : 0, points, lacks_ends: true });
  }
  return buckets;
}

/**
 * The buckets' points, with the value in force carried through each bucket that has one.
 * @param {Map<number, Bucket>} buckets
 * @param {{summaries: Summary[], first: string|null}} trend
 * @param {Period} period
 */
function lineOf(buckets, { summaries, first }, period) {
  /** @type {Point[]} */
  const line = [];
  /** @param {Point} point */
  const add = (point) => {
    const last = line.at(-1);
    if (!last || point.seconds > last.seconds) line.push({ ...point });
    // Of two points with one time, a chart of several lines would keep only one.
    else if (point.text !== last.text) line.push({ ...point, seconds: last.seconds + 1e-6 });
  };
  if (summaries[0]?.mean) add({ seconds: period.from_us / 1e6, text: first });
  for (let index = 0; index <= BUCKETS; index++) {
    const seconds = Math.min(period.from_us + index * stepOf(period), period.to_us) / 1e6;
    const { count = 0, points = [], lacks_ends = false } = buckets.get(index) ?? {};
    const mean = summaries[index]?.mean;
    const held = line.at(-1);
    if (held?.text && !mean) {
      const sampled_at = held.sampled_at ?? held.seconds;
      if (summaries[index - 1]?.mean) add({ ...held, seconds, sampled_at });
      add({ seconds, text: null });
    }
    const isHeld =
      Math.abs(Number(mean) - Number(held?.text ?? Number.NaN)) <= Math.abs(Number(mean)) * 1e-15;
    if (mean && points.length === 0 && !isHeld) add({ seconds, text: mean });
    const isThinned = count > new Set(points.map((point) => point.seconds)).size;
    // Samples may then be missing before its first point, and after its last.
    const until = lacks_ends ? Number.POSITIVE_INFINITY : seconds + stepOf(period) / 1e6;
    const from = line.length - (lacks_ends ? 1 : 0);
    for (const point of points) add(point);
    if (!isThinned) continue;
    for (const point of line.slice(Math.max(Math.min(from, line.length - points.length), 0))) {
      point.thinned_until = Math.max(until, point.thinned_until ?? until);
    }
  }
  return line;
}

/**
 * The value in force at that time, or else the last one that the line has, with its own time.
 * @param {Point} point the line's last up to then
 * @param {number} seconds
 * @param {(seconds: number) => string} clock
 */
export function readOff({ text, thinned_until, ...point }, seconds, clock) {
  const sampled_at = point.sampled_at ?? point.seconds;
  const mayBeOutdated = thinned_until && sampled_at < seconds && seconds < thinned_until;
  return text !== null && mayBeOutdated ? `${text} at ${clock(sampled_at)}` : text;
}

/**
 * Integers that a double would round are drawn as their distance from the first, and huge floats
 * in a larger unit.
 * @param {Point[]} points
 */
function heightsOf(points) {
  const texts = points.flatMap(({ text }) => text ?? []);
  const isHuge =
    texts.every((text) => /^-?\d+$/.test(text)) && texts.some((text) => text.length > 15);
  const base = isHuge ? BigInt(texts[0]) : 0n;
  const largest = Math.max(...texts.map((text) => Math.abs(Number(text))));
  const unit = largest > HEIGHT_MAX ? 10 ** Math.floor(Math.log10(largest)) : 1;
  return {
    heights: points.map(({ text }) =>
      text === null ? null : Number(isHuge ? BigInt(text) - base : text) / unit,
    ),
    isRescaled: isHuge || unit > 1,
    /** @param {number} height */
    format: (height) =>
      unit > 1 && height !== 0
        ? `${inFull(height)}e${Math.round(Math.log10(unit))}`
        : inFull(isHuge ? base + BigInt(Math.round(height)) : height),
  };
}

/**
 * @param {string[]} sensor
 * @param {Period} period
 * @param {AbortSignal} signal
 */
export async function fetchTrace(sensor, period, signal) {
  const [stored, trend, described] = await Promise.all([
    fetchBuckets("samples", sensor, period, signal),
    fetchSummaries(sensor, period, signal).catch((/** @type {Error} */ error) => ({
      summaries: [],
      reason: error.message,
      first: null,
    })),
    sql(`SELECT unit, description FROM series ${whereClause(sensor)}`, signal),
  ]);
  // The readings are still worth showing while a ruling keeps `trend` from answering.
  const { buckets, notices } =
    trend.summaries.length > 0 ? stored : await fetchBuckets("readings", sensor, period, signal);
  const agreed = agreedBuckets(buckets, trend.summaries);
  const points = lineOf(agreed, trend, period);
  const samples = [...agreed.values()].reduce((sum, bucket) => sum + bucket.count, 0);
  const isWhole = points.every(
    ({ text }) => Number.isInteger(Number(text)) && Math.abs(Number(text)) <= HEIGHT_MAX,
  );
  const [unit, description] = /** @type {Array<string|null>} */ (described.rows[0] ?? []);
  return {
    unit,
    description,
    points,
    ...heightsOf(points),
    isWhole,
    samples,
    notices,
    reason: trend.reason,
  };
}
