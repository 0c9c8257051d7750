// One sensor's line over a period. The period is cut into buckets, and each gives its first, last,
// lowest and highest sample, so that the line loses no spike and its holes have their true ends.

import { literal, sql } from "./api.js";
import { inFull } from "./format.js";

const BUCKETS = 600;
/** A pause is a hole if it is this many times the usual one, among as many on each side. */
const HOLE_RATIO = 4;
const NEIGHBOURS = 5;
const EARLIER_SAMPLES = 16;
const FLOAT_CHANGES = 4;
const NEWEST_SAMPLES = 256;
const EARLIER_US = 86400e6;
/** The chart library finds no ticks for an axis that reaches beyond this. */
const HEIGHT_MAX = 1e30;
/** Breakers and disconnectors report 0 or 1, or 0 to 3 with their in-between positions. */
const STATE_TEXT = /^[0-3](\.0)?$/;

/** @typedef {{from_us: number, to_us: number}} Period both ends included */
/** @typedef {{seconds: number, text: string|null}} Point a value with all its digits, or a hole */
/** @typedef {{count: number, points: Point[]}} Bucket */

/** @param {number} micros */
function instant(micros) {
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
function bucketOf(period) {
  return `time_ns // ${BigInt(Math.ceil((period.to_us - period.from_us + 1) / BUCKETS) * 1000)}`;
}

/**
 * @param {string[]} sensor
 * @param {Period} period
 * @param {AbortSignal} signal
 */
async function fetchBuckets(sensor, period, signal) {
  const { rows, notices } = await sql(
    `SELECT count(*), if(bool_and(type <> 'float'), ${cornersOf("int_value")}, ${cornersOf("value")})
     FROM samples ${whereClause(sensor, period)} AND isfinite(value)
     GROUP BY ${bucketOf(period)} ORDER BY min(time_ns)`,
    signal,
  );
  const typed = /** @type {[number, {seconds: number[], texts: string[]}][]} */ (rows);
  const buckets = typed.map(([count, { seconds, texts }]) => ({
    count,
    points: texts
      .map((text, index) => ({ seconds: seconds[index], text }))
      .sort((a, b) => a.seconds - b.seconds),
  }));
  return { buckets, notices: notices ?? [] };
}

/**
 * A state's points, with a hole from each text on, such as "Comm Fail".
 * @param {Point[]} points
 * @param {string[]} sensor
 * @param {Period} period
 * @param {AbortSignal} signal
 * @returns {Promise<Point[]>}
 */
async function endedAtTexts(points, sensor, period, signal) {
  const { rows } = await sql(
    `SELECT min(time_ns) / 1e9, max(time_ns) / 1e9
     FROM samples ${whereClause(sensor, period)} AND value IS NULL GROUP BY ${bucketOf(period)}`,
    signal,
  );
  const holes = rows.flat().map((seconds) => ({ seconds: Number(seconds), text: null }));
  return [...points, ...holes]
    .sort((a, b) => a.seconds - b.seconds)
    .flatMap((point, index, all) => {
      if (point.text !== null) return [point];
      const held = all[index - 1]?.text;
      return held ? [{ seconds: point.seconds, text: held }, point] : [];
    });
}

/**
 * The value in force when the period begins, and how far the office has the sensor's history.
 * @param {string[]} sensor
 * @param {Period} period
 * @param {AbortSignal} signal
 */
async function fetchEdges(sensor, period, signal) {
  const { rows } = await sql(
    `SELECT (SELECT coalesce(int_value::VARCHAR, value::VARCHAR)
             FROM values_at(${instant(period.from_us)}) ${whereClause(sensor)}),
            complete_through_ns / 1e9 FROM chains WHERE source = ${literal(sensor[0])}`,
    signal,
  );
  return /** @type {[string|null, number|null]} */ (rows[0]);
}

/**
 * The last values of the period, newest first.
 * @param {string[]} sensor
 * @param {Period} period
 * @param {number} count
 * @param {AbortSignal} signal
 */
async function fetchLast(sensor, period, count, signal) {
  const { rows } = await sql(
    `SELECT coalesce(int_value::VARCHAR, value::VARCHAR)
     FROM samples ${whereClause(sensor, period)} ORDER BY time_ns DESC LIMIT ${count}`,
    signal,
  );
  return rows.map(([text]) => text);
}

/**
 * The last values before an instant, newest first, which show what kind of sensor it is. They are
 * of the last day that has any, and of further days until there are `count_min`.
 * @param {string[]} sensor
 * @param {number} before_us
 * @param {number} count_min
 * @param {AbortSignal} signal
 */
async function fetchEarlier(sensor, before_us, count_min, signal) {
  const earlier = [];
  let from_us = before_us;
  while (earlier.length < count_min) {
    const { rows: inForce } = await sql(
      `SELECT epoch_us(time) FROM values_at(${instant(from_us - 1)}) ${whereClause(sensor)}`,
      signal,
    );
    const to_us = inForce[0]?.[0];
    if (typeof to_us !== "number") break;
    from_us = to_us - EARLIER_US;
    const values = await fetchLast(sensor, { from_us, to_us }, EARLIER_SAMPLES, signal);
    if (values.length === 0) break;
    earlier.push(...values);
  }
  return earlier;
}

/**
 * The buckets' points, with a hole wherever the sensor paused for much longer than it does nearby.
 * @param {Bucket[]} buckets
 */
function withHoles(buckets) {
  /** @type {number[]} */
  const pauses = [];
  const places = buckets.map(({ count, points }, index) => {
    if (index > 0) pauses.push(points[0].seconds - buckets[index - 1].points[3].seconds);
    const place = pauses.length - 1;
    const within = (points[3].seconds - points[0].seconds) / (count - 1);
    pauses.push(...Array(Math.min(count - 1, NEIGHBOURS)).fill(within));
    return place;
  });
  return buckets.flatMap(({ points }, index) => {
    const place = places[index];
    if (place < 0) return points;
    const nearby = [
      ...pauses.slice(Math.max(0, place - NEIGHBOURS), place),
      ...pauses.slice(place + 1, place + 1 + NEIGHBOURS),
    ].sort((a, b) => a - b);
    const isHole = pauses[place] > HOLE_RATIO * nearby[Math.floor(nearby.length * 0.7)];
    const hole = { seconds: points[0].seconds - pauses[place] / 2, text: null };
    return isHole ? [hole, ...points] : points;
  });
}

/** @param {unknown[]} values */
function repeatsIn(values) {
  return values.filter((text, index) => text === values[index - 1]).length;
}

/**
 * Whether the values go to and fro between two states.
 * @param {unknown[]} values
 */
function alternates(values) {
  const areTwo = new Set(values).size === 2 && values.every((one) => STATE_TEXT.test(String(one)));
  return areTwo && values.length > 2 && repeatsIn(values) === 0;
}

/** @param {Bucket} bucket */
function isLevel({ points }) {
  return points.every(({ text }) => text === points[0].text);
}

/**
 * Whether most samples repeat the one before. Such a sensor is polled, so its silence is a hole.
 * @param {Bucket[]} buckets
 * @param {number} samples
 * @param {unknown[]} earlier the values before the period
 * @param {unknown[]} newest its last values, which stand in for those of buckets with a change
 */
function isPolled(buckets, samples, earlier, newest) {
  const hidesRepeats = repeatsIn(newest) > newest.length / 2;
  let repeats = repeatsIn(earlier);
  buckets.forEach((bucket, index) => {
    if (isLevel(bucket)) repeats += bucket.count - 1;
    else if (hidesRepeats) repeats += bucket.count - 2;
    if (bucket.points[0].text === buckets[index - 1]?.points[3].text) repeats += 1;
  });
  return repeats > Math.max(2, (samples + earlier.length) / 2);
}

/**
 * A breaker may have one more code, such as 255 for a fault. A measurement has several other
 * values, or stays at one.
 * @param {unknown[]} earlier the values before the period
 */
function areStates(earlier) {
  const texts = earlier.filter((text) => text !== null).map(String);
  const others = texts.filter((text) => !STATE_TEXT.test(text));
  const changes = texts.filter((text, index) => STATE_TEXT.test(text) && text !== texts[index - 1]);
  return new Set(others).size <= 1 && others.length <= changes.length;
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
  const { buckets, notices } = await fetchBuckets(sensor, period, signal);
  /** @type {Point[]} */
  let points = buckets.flatMap((bucket) => bucket.points);
  const samples = buckets.reduce((sum, bucket) => sum + bucket.count, 0);
  const isWhole = points.every(
    ({ text }) => Number.isInteger(Number(text)) && Math.abs(Number(text)) <= HEIGHT_MAX,
  );
  const mayBeState = points.every(({ text }) => STATE_TEXT.test(text ?? ""));
  const earlier = mayBeState ? await fetchEarlier(sensor, period.from_us, 1, signal) : [];
  const needsNewest = mayBeState && !buckets.every(isLevel);
  const newest = needsNewest ? await fetchLast(sensor, period, NEWEST_SAMPLES, signal) : [];
  if (mayBeState && areStates(earlier) && !isPolled(buckets, samples, earlier, newest)) {
    // A state holds until the next sample, however long that takes.
    const [text, through_s] = await fetchEdges(sensor, period, signal);
    // With no samples to go by, a float such as 0.0 may as well be a dead sensor's last reading.
    const isState =
      STATE_TEXT.test(text ?? "") &&
      (samples > 0 ||
        !text?.includes(".") ||
        alternates(await fetchEarlier(sensor, period.from_us, FLOAT_CHANGES, signal)));
    if (isState) points.unshift({ seconds: period.from_us / 1e6, text });
    if (points.length > 0) points = await endedAtTexts(points, sensor, period, signal);
    const last = points.at(-1);
    const seconds = Math.min(period.to_us / 1e6, through_s ?? Number.NEGATIVE_INFINITY);
    if (last && seconds > last.seconds) points.push({ seconds, text: last.text });
  } else {
    points = withHoles(buckets);
  }
  points = points.filter(
    (point, index) =>
      point.seconds !== points[index - 1]?.seconds || point.text !== points[index - 1].text,
  );
  return { points, ...heightsOf(points), isWhole, samples, notices };
}
