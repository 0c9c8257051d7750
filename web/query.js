// Runs SQL, shows the first rows, and saves all of them as CSV.

import { present } from "./answers.js";
import { sqlLane } from "./api.js";
import { byId, el } from "./dom.js";
import { count, duration } from "./format.js";

const SHOWN_MAX = 500;
const run = sqlLane();

/** @param {unknown} value */
function textOf(value) {
  if (value === null) return "";
  if (typeof value !== "object") return String(value);
  return JSON.stringify(value, (_, inner) => (typeof inner === "bigint" ? String(inner) : inner));
}

/** @param {unknown} value */
function csvField(value) {
  if (typeof value !== "string" && (value === null || typeof value !== "object"))
    return textOf(value);
  // A spreadsheet would run text that starts like a formula. An apostrophe keeps it text.
  return `"${textOf(value)
    .replace(/^[=+\-@\t\r]/, "'$&")
    .replaceAll('"', '""')}"`;
}

/** @param {import('./api.js').Answer} answer */
function download({ columns, rows }) {
  const lines = [columns, ...rows].map((row) => `${row.map(csvField).join(",")}\r\n`);
  const link = /** @type {HTMLAnchorElement} */ (el("a"));
  // The byte order mark tells Excel that the file is UTF-8.
  link.href = URL.createObjectURL(new Blob(["\ufeff", ...lines], { type: "text/csv" }));
  link.download = "weir.csv";
  link.click();
  URL.revokeObjectURL(link.href);
}

function runStatement() {
  const started = performance.now();
  byId("download").disabled = true;
  byId("sql-result").replaceChildren();
  return present("sql", run(byId("sql").value), (answer) => {
    const { columns, rows } = answer;
    const lines = rows
      .slice(0, SHOWN_MAX)
      .map((row) => el("tr", ...row.map((value) => el("td", textOf(value)))));
    byId("sql-result").replaceChildren(
      el("table", el("tr", ...columns.map((name) => el("th", name))), ...lines),
    );
    byId("download").disabled = false;
    byId("download").onclick = () => download(answer);
    const cut =
      rows.length > SHOWN_MAX ? ` The first ${SHOWN_MAX} are shown; the CSV has all.` : "";
    return `${count(rows.length)} row${rows.length === 1 ? "" : "s"} in ${duration((performance.now() - started) / 1000)}.${cut}`;
  });
}

byId("run").onclick = runStatement;
byId("sql").onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) runStatement();
};
