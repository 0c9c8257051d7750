// Saves the samples in the charts as a COMTRADE record.

import { present } from "./answers.js";
import { startSql } from "./api.js";
import { save } from "./dom.js";
import { instant, whereClause } from "./trace.js";

/**
 * A breaker's state from before the period is its first sample, which makes it a status channel.
 * @param {string[]} sensor
 * @param {import('./trace.js').Period} period
 */
function statementFor(sensor, period) {
  const names = `source, db, key, field, (SELECT unit FROM series ${whereClause(sensor)}) AS unit`;
  const start = instant(period.from_us);
  return `SELECT ${names}, time, type, value FROM samples ${whereClause(sensor, period)}
          UNION ALL SELECT ${names}, ${start}, type, value
          FROM values_at(${start}) ${whereClause(sensor)} AND type = 'boolean'`;
}

/**
 * @param {string[][]} sensors
 * @param {import('./trace.js').Period} period
 * @param {AbortSignal} signal
 */
export function saveComtrade(sensors, period, signal) {
  return present("trend", signal, async () => {
    const statement = sensors.map((sensor) => statementFor(sensor, period)).join(" UNION ALL ");
    const answer = await startSql(statement, signal, { format: "comtrade" });
    save(await answer.blob(), "weir.cff");
    return {
      note: "Saved as weir.cff.",
      notices: JSON.parse(answer.headers.get("Weir-Notices") ?? "[]"),
    };
  });
}
