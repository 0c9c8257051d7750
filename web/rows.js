// Reads an answer of POST /sql while it arrives. JSON.parse would round its numbers to doubles, and
// would hold up the page for as long as a large answer takes.

import { whole } from "./api.js";

/** How deep in `{"rows": [[cell]]}` a row's cells lie. */
const CELL_DEPTH = 3;
const BUSY_MAX_MS = 30;

/** Cuts the rows out of the text, and keeps the rest, which is small. */
class RowCutter {
  /** All but the rows. */
  #frame = "";
  /** What came since the last cut. */
  #rest = "";
  #scanned = 0;
  #depth = 0;
  #inString = false;
  #inRows = false;
  /** @type {string[]} */
  #cells = [];

  /**
   * @param {string} piece
   * @returns {string[][]} the rows that it completes, with each cell as JSON text
   */
  take(piece) {
    const text = this.#rest + piece;
    const rows = [];
    let begin = 0;
    let at = this.#scanned;
    for (; at < text.length; at++) {
      const letter = text[at];
      if (this.#inString) {
        if (letter === "\\") at++;
        this.#inString = letter !== '"';
        continue;
      }
      const closes = letter === "]" || letter === "}";
      if (this.#inRows && this.#depth === CELL_DEPTH && (closes || letter === ",")) {
        this.#cells.push(text.slice(begin, at));
        begin = at + 1;
        if (closes) rows.push(this.#cells.splice(0));
      }
      if (letter === '"') this.#inString = true;
      if (closes && --this.#depth === 1) this.#inRows = false;
      if (letter !== "[" && letter !== "{") continue;
      this.#depth++;
      if (this.#depth === 2 && text.endsWith('"rows":', at)) {
        this.#inRows = true;
        this.#frame = text.slice(0, at + 1);
      }
      if (this.#inRows && this.#depth <= CELL_DEPTH) begin = at + 1;
    }
    this.#rest = text.slice(begin);
    this.#scanned = at - begin;
    return rows;
  }

  /** @returns {import('./api.js').Answer} with no rows */
  finish() {
    return JSON.parse(this.#frame + this.#rest);
  }
}

/**
 * @param {Response} response
 * @param {AbortSignal} signal
 * @param {(rows: string[][]) => void} onRows takes each batch, with cells as JSON text
 */
export async function readRows(response, signal, onRows) {
  const body = /** @type {NonNullable<Response["body"]>} */ (response.body);
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  const cutter = new RowCutter();
  let rested = performance.now();
  for (;;) {
    const piece = await reader.read().catch(() => {
      throw new Error("The connection to the node broke before the answer's end.");
    });
    signal.throwIfAborted();
    if (piece.done) return whole(cutter.finish());
    onRows(cutter.take(piece.value));
    if (performance.now() - rested < BUSY_MAX_MS) continue;
    await giveWay();
    rested = performance.now();
  }
}

/** Lets clicks and drawing in. A timer would do, but a hidden tab's timers run once a second. */
function giveWay() {
  return new Promise((resume) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = resume;
    port2.postMessage(null);
  });
}
