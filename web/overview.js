// Which chains are sick, at a glance.

import { showDetail } from "./detail.js";
import { bar, byId, el, fill } from "./dom.js";
import { duration } from "./format.js";
import {
  alarmCard,
  condition,
  historyOf,
  lacksReplicas,
  lossAgainstBudget,
  plantSummary,
  statePill,
  STATES,
  toneOf,
  toneOfState,
} from "./health.js";

const HISTORY_S = 3600;
const LISTED_MAX = 50;

/** @type {Status|undefined} */
let latest;
/** Until the user picks one, the sickest chain is shown. */
let picked = "";

/** @param {Chain[]} chains */
function sickestFirst(chains) {
  const rank = (/** @type {Chain} */ chain) =>
    ["bad", "warn", "good"].indexOf(toneOf(chain)) * STATES.length + STATES.indexOf(chain.state);
  return [...chains].sort((a, b) => rank(a) - rank(b));
}

/** @param {Status} status */
function showHeadline({ chains, alarms }) {
  const sick = sickestFirst(chains).filter((chain) => toneOf(chain) !== "good");
  const named = sick
    .slice(0, 4)
    .map(
      (chain) =>
        `${chain.source} ${condition(chain) === "live" ? chain.alarms[0].code : condition(chain)}`,
    );
  const parts = [
    sick.length === 0
      ? `All ${chains.filter(({ state }) => state !== "retired").length} chains are live`
      : `${sick.length} of ${chains.length} chains: ${named.join(", ")}${sick.length > named.length ? ", …" : ""}`,
  ];
  if (alarms.length > 0) parts.push(`${alarms.length} office alarm${alarms.length > 1 ? "s" : ""}`);
  const tone = sick.length > 0 ? toneOf(sick[0]) : alarms.length > 0 ? "warn" : "good";
  byId("headline").className = `banner ${tone}`;
  byId("headline").textContent = parts.join(" · ");
  document.title = tone === "good" ? "Weir" : `(${sick.length + alarms.length}) Weir`;
}

/**
 * The last hour. What came before this node started is left blank.
 * @param {Chain} chain
 */
function historyBar(chain) {
  const { step_s, state: states, lag_s: lags } = historyOf(chain);
  /** @type {Array<[string, number]>} */
  const runs = [["", Math.max(0, HISTORY_S / step_s - states.length)]];
  for (const tone of states.map((state, index) => toneOfState(state, lags[index]))) {
    if (runs.at(-1)?.[0] !== tone) runs.push([tone, 0]);
    runs[runs.length - 1][1] += 1;
  }
  return bar(runs);
}

/**
 * @param {HTMLElement} element
 * @param {Chain} chain
 */
function picking(element, chain) {
  element.dataset.source = chain.source;
  return element;
}

/**
 * @param {Chain} chain
 * @param {boolean} selected
 */
function chainRow(chain, selected) {
  const atLeast = chain.lag_basis === "least_delay" ? "≥ " : "";
  const lag = el("span", lacksReplicas(chain) ? "unknown" : atLeast + duration(chain.lag_s));
  const cells = [
    el("strong", chain.source),
    statePill(chain),
    lag,
    historyBar(chain),
    lossAgainstBudget(chain),
    plantSummary(chain),
  ];
  const row = el("tr", ...cells.map((cell) => el("td", cell)));
  row.ariaSelected = String(selected);
  return picking(row, chain);
}

/**
 * The sickest of the chains whose names have the text that the user has typed.
 * @param {Chain[]} chains
 */
function listed(chains) {
  const text = byId("chain-filter").value.trim().toLowerCase();
  const matching = chains.filter((chain) => chain.source.toLowerCase().includes(text));
  return sickestFirst(matching).slice(0, LISTED_MAX);
}

export function listedSources(status = latest) {
  return listed(status?.chains ?? []).map((chain) => chain.source);
}

/** @param {Status} status */
export function showOverview(status) {
  latest = status;
  const chains = listed(status.chains);
  const isLarge = status.chains.length > LISTED_MAX;
  byId("chain-finder").hidden = !isLarge;
  byId("chains-listed").textContent =
    `${chains.length} of ${status.chains.length} chains, the sickest first`;
  const shown = chains.find((chain) => chain.source === picked) ?? chains[0];
  showHeadline(status);
  fill("office-alarms", status.alarms.map(alarmCard));
  fill(
    "tiles",
    (isLarge ? chains : status.chains).map((chain) =>
      picking(el(`button.tile.${toneOf(chain)}`, chain.source), chain),
    ),
  );
  fill("nodes", [
    el("span.dim", "Office"),
    ...status.nodes.map((node) => {
      const remark = !node.up ? " down" : node.state === "active" ? "" : ` ${node.state}`;
      return el(`span.tile.${node.up ? "good" : "bad"}`, node.name + remark);
    }),
  ]);
  fill(
    "chain-rows",
    chains.map((chain) => chainRow(chain, chain === shown)),
  );
  byId("detail").hidden = !shown;
  if (shown) showDetail(shown, status.time);
}

byId("chain-filter").oninput = () => latest && showOverview(latest);

// Rows are redrawn every second, which could swallow a click between press and release.
for (const type of ["pointerdown", "click"]) {
  byId("chains").addEventListener(type, (event) => {
    const source = /** @type {HTMLElement} */ (event.target)
      .closest("[data-source]")
      ?.getAttribute("data-source");
    if (!source || !latest) return;
    picked = source;
    showOverview(latest);
  });
}
