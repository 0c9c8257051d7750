// Searching for sensors, and ticking those to plot.

import { present } from "./answers.js";
import { literal, Refusal, signalLane, sql } from "./api.js";
import { byId, el, sensorName } from "./dom.js";
import { isReadable } from "./health.js";
import { plot } from "./trend.js";
import { PLOTTED_MAX, saveView, view } from "./view.js";

const COLUMNS = "source, db, key, field, unit, description";
const SHOWN_MAX = 200;
const nextSignal = signalLane();
/** @type {string[]|undefined} sources that would fail the search; unknown until the first status */
let unreadable;
/** Whether the last search failed for a reason that passes, such as a node that restarts. */
let mayRetry = false;

/** @param {string[]} sensor */
function idOf(sensor) {
  return JSON.stringify(sensor.slice(0, 4));
}

/** @param {string[]} sensor its source, db, key and field, and any unit and description */
function sensorLine(sensor) {
  const others = () => view.sensors.filter((other) => idOf(other) !== idOf(sensor));
  const box = /** @type {HTMLInputElement} */ (el("input"));
  box.type = "checkbox";
  box.checked = others().length < view.sensors.length;
  box.onchange = () => {
    if (box.checked && view.sensors.length === PLOTTED_MAX) {
      box.checked = false;
      byId("search-note").textContent = `A trend shows up to ${PLOTTED_MAX} sensors.`;
      return;
    }
    view.sensors = box.checked ? [...others(), sensor.slice(0, 4)] : others();
    plot();
  };
  return el("label", box, el("span", ...sensorName(sensor)));
}

/** @param {string[][]} found shown after those that are ticked */
function showSensors(found) {
  const all = new Map([...view.sensors, ...found].map((sensor) => [idOf(sensor), sensor]));
  byId("sensors").replaceChildren(...[...all.values()].map(sensorLine));
}

export function search() {
  if (!unreadable || byId("data").hidden) return;
  const notices = unreadable.map((source) => `${source} is left out: it cannot be read now.`);
  const words = byId("search").value.toLowerCase().split(/\s+/).filter(Boolean);
  const tests = [
    ...unreadable.map((source) => `source <> ${literal(source)}`),
    ...words.map((word) => `contains(lower(concat_ws(' ', ${COLUMNS}, alias)), ${literal(word)})`),
  ];
  const statement = `SELECT ${COLUMNS} FROM series WHERE ${tests.join(" AND ") || "true"}
                     ORDER BY ALL LIMIT ${SHOWN_MAX + 1}`;
  const signal = nextSignal();
  mayRetry = false;
  return present("search", signal, async () => {
    const { rows } = await sql(statement, signal).catch((error) => {
      signal.throwIfAborted();
      mayRetry = !(error instanceof Refusal) || error.status === 503;
      showSensors([]);
      throw error;
    });
    showSensors(/** @type {string[][]} */ (rows.slice(0, SHOWN_MAX)));
    const more = `The first ${SHOWN_MAX}. Add a word to narrow them.`;
    return { note: rows.length > SHOWN_MAX ? more : `${rows.length} found.`, notices };
  });
}

/**
 * Searches again when a chain stops or starts being readable, or if the last search failed.
 * @param {Chain[]} chains
 */
export function followChains(chains) {
  const now = chains.filter((chain) => !isReadable(chain)).map((chain) => chain.source);
  if (now.join() === unreadable?.join() && !mayRetry) return;
  unreadable = now;
  search();
}

let typing = 0;
byId("search").oninput = () => {
  saveView();
  clearTimeout(typing);
  typing = setTimeout(search, 200);
};
