// Saves the samples in the charts as a COMTRADE record.

import { present } from "./answers.js";
import { literal, sql, startSql } from "./api.js";
import { save } from "./dom.js";
import { fillersOf, instant, whereClause } from "./trace.js";

const IS_KNOWN = "coverage = 1 AND mean IS NOT NULL";

/**
 * Fillers and bad samples have no value. A breaker's state from before the period is its first
 * sample. It is a status channel only if its state is known throughout, since that has no blanks.
 * @param {string[]} sensor
 * @param {import('./trace.js').Period} period
 * @param {AbortSignal} signal
 */
async function statementFor(sensor, period, signal) {
  const where = whereClause(sensor);
  const { rows } = await sql(`SELECT hold::VARCHAR, quality, good FROM sensors ${where}`, signal);
  const [hold, quality, good] = /** @type {string[]} */ (rows[0] ?? []);
  const start = instant(period.from_us);
  /** @param {number} to_us */
  const trend = (to_us) =>
    `trend(${start}, ${instant(to_us + 1)}, '${to_us + 1 - period.from_us} microseconds'
           ${hold ? "" : ", hold := 'forever'"}) ${where}`;
  const stored = `samples ${whereClause(sensor, period)}`;
  const counts = await sql(
    `SELECT samples > (SELECT count(*) FROM ${stored}), ${IS_KNOWN} FROM ${trend(period.to_us)}`,
    signal,
  );
  const [hasOthers, isKnown] = counts.rows[0] ?? [];
  if (hasOthers) {
    throw new Error(
      `${sensor[2]} ${sensor[3]} has samples under a former name in this period. Save them under that name.`,
    );
  }
  const isGood = quality
    ? `time_ns IN (SELECT time_ns FROM read_samples(quality := ${literal(quality)},
                   good := ${literal(good)}) ${whereClause(sensor, period)})`
    : "true";
  const names = `source, db, key, field, (SELECT unit FROM series ${where}) AS unit,
                 ${isKnown ? "type" : "nullif(type, 'boolean') AS type"}`;
  return `SELECT ${names}, time,
            if(${isGood} AND value NOT IN (${fillersOf(sensor)}), value, NULL) AS value FROM ${stored}
          UNION ALL SELECT ${names}, ${start}, value FROM values_at(${start}) ${where}
            AND type = 'boolean' AND (SELECT ${IS_KNOWN} FROM ${trend(period.from_us)})`;
}

/**
 * @param {string[][]} sensors
 * @param {import('./trace.js').Period} period
 * @param {AbortSignal} signal
 */
export function saveComtrade(sensors, period, signal) {
  return present("trend", signal, async () => {
    const ends = sensors.map(
      (sensor) => `(SELECT max(time) FROM samples ${whereClause(sensor, period)})`,
    );
    const { rows } = await sql(
      `SELECT epoch_us(greatest(${instant(period.from_us)}, ${ends}))`,
      signal,
    );
    const recorded = { from_us: period.from_us, to_us: Number(rows[0][0]) };
    const statements = await Promise.all(
      sensors.map((sensor) => statementFor(sensor, recorded, signal)),
    );
    const answer = await startSql(statements.join(" UNION ALL "), signal, { format: "comtrade" });
    save(await answer.blob(), "weir.cff");
    return {
      note: "Saved as weir.cff.",
      notices: JSON.parse(answer.headers.get("Weir-Notices") ?? "[]"),
    };
  });
}
