// Saves the samples in the charts as a COMTRADE record. The office says which samples count, and
// how long a value lasts.

import { present } from "./answers.js";
import { sql, startSql } from "./api.js";
import { save } from "./dom.js";
import { instant, whereClause } from "./trace.js";

/**
 * A breaker's state from before the period is its first sample, and so is any value with a declared
 * hold. It is a status channel only if its state is known throughout, since that has no blanks.
 * @param {string[]} sensor
 * @param {import('./trace.js').Period} period
 * @param {AbortSignal} signal
 * @returns {Promise<string|undefined>} none if the sensor has no value in the period
 */
async function statementFor(sensor, { from_us, to_us }, signal) {
  const where = whereClause(sensor);
  const { rows } = await sql(
    `SELECT (SELECT hold FROM sensors ${where}), coalesce(
              (SELECT type FROM values_at(${instant(from_us)}) ${where}),
              (SELECT type FROM latest ${where}))`,
    signal,
  );
  const [hold, type] = rows[0];
  /** @type {(begin_us: number, end_us: number) => string} */
  const covered = (begin_us, end_us) =>
    `trend(${instant(begin_us)}, ${instant(end_us)}, '${end_us - begin_us} microseconds'
           ${hold ? "" : ", hold := 'forever'"}) ${where} AND coverage = 1 AND mean IS NOT NULL`;
  const readings = `readings ${whereClause(sensor, { from_us, to_us })}`;
  const carried = `${covered(from_us, from_us + 1)} AND samples = 0
                   AND ${Boolean(hold) || type === "boolean"}`;
  // The record has whole microseconds, so a sample may come late in the first.
  const facts = await sql(
    `SELECT EXISTS (FROM ${readings}) OR EXISTS (FROM ${carried}),
            EXISTS (FROM ${covered(from_us + 1, Math.max(to_us, from_us + 1) + 1)})`,
    signal,
  );
  const [hasValue, isKnown] = facts.rows[0];
  if (!hasValue) return undefined;
  const names = `source, db, key, field, (SELECT unit FROM series ${where}) AS unit`;
  const isState = isKnown && type === "boolean";
  return `SELECT ${names}, ${isKnown ? "type" : "nullif(type, 'boolean') AS type"}, time, value
          FROM ${readings}
          UNION ALL SELECT ${names}, if(${isState} AND mean IN (0, 1), 'boolean', NULL), time, mean
          FROM ${carried}`;
}

/**
 * @param {string[][]} sensors
 * @param {import('./trace.js').Period} period
 * @param {AbortSignal} signal
 */
export function saveComtrade(sensors, period, signal) {
  return present("trend", signal, async () => {
    const ends = sensors.map(
      (sensor) => `(SELECT max(time) FROM readings ${whereClause(sensor, period)})`,
    );
    const { rows } = await sql(
      `SELECT epoch_us(greatest(${instant(period.from_us)}, ${ends}))`,
      signal,
    );
    const recorded = { from_us: period.from_us, to_us: Number(rows[0][0]) };
    const statements = await Promise.all(
      sensors.map((sensor) => statementFor(sensor, recorded, signal)),
    );
    const statement = statements.filter(Boolean).join(" UNION ALL ");
    if (!statement) throw new Error("These sensors have no value in this period.");
    const answer = await startSql(statement, signal, { format: "comtrade" });
    save(await answer.blob(), "weir.cff");
    const leftOut = sensors
      .filter((_, index) => !statements[index])
      .map(([, , key, field]) => `${key} ${field} has no value in this period, and is left out.`);
    return {
      note: "Saved as weir.cff.",
      notices: [...leftOut, ...JSON.parse(answer.headers.get("Weir-Notices") ?? "[]")],
    };
  });
}
