// Searching for sensors, and ticking those to plot.

import { present } from "./answers.js";
import { literal, sqlLane } from "./api.js";
import { LINES_MAX } from "./chart.js";
import { byId, el } from "./dom.js";
import { plot } from "./trend.js";

const SHOWN_MAX = 200;
const run = sqlLane();
/** @type {Map<string, string[]>} each one's source, db, key and field */
const ticked = new Map();

/** @param {string[]} sensor */
function sensorLine(sensor) {
  const [source, db, key, field] = sensor;
  const id = JSON.stringify(sensor);
  const box = /** @type {HTMLInputElement} */ (el("input"));
  box.type = "checkbox";
  box.checked = ticked.has(id);
  box.onchange = () => {
    if (box.checked && ticked.size === LINES_MAX) {
      box.checked = false;
      byId("search-note").textContent = `A trend shows up to ${LINES_MAX} sensors.`;
      return;
    }
    if (!ticked.delete(id)) ticked.set(id, sensor);
    plot([...ticked.values()]);
  };
  return el(
    "label",
    box,
    el("span", el("strong", field), ` ${key} `, el("span.dim", `${source} ${db}`)),
  );
}

export function search() {
  const words = byId("search").value.toLowerCase().split(/\s+/).filter(Boolean);
  const tests = words.map(
    (word) => `contains(lower(concat_ws(' ', source, db, key, field)), ${literal(word)})`,
  );
  const statement = `SELECT source, db, key, field FROM series WHERE ${tests.join(" AND ") || "true"}
                     ORDER BY ALL LIMIT ${SHOWN_MAX + 1}`;
  return present("search", run(statement), ({ rows }) => {
    const found = /** @type {string[][]} */ (rows.slice(0, SHOWN_MAX));
    const others = found.filter((sensor) => !ticked.has(JSON.stringify(sensor)));
    byId("sensors").replaceChildren(...[...ticked.values(), ...others].map(sensorLine));
    return rows.length > SHOWN_MAX
      ? `The first ${SHOWN_MAX}. Add a word to narrow them.`
      : `${rows.length} found.`;
  });
}

let typing = 0;
byId("search").oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(search, 200);
};
