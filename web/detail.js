// Why one chain is as it is, and what to do next.

import { timeChart } from "./chart.js";
import { bar, byId, el, fill } from "./dom.js";
import { bytes, count, duration, moment, percent } from "./format.js";
import {
  alarmCard,
  historyOf,
  isUnreported,
  lacksReplicas,
  lossAgainstBudget,
  plantSummary,
  statePill,
} from "./health.js";

/** @type {ReturnType<typeof timeChart>|undefined} */
let lagChart;

/** @param {Record<string, import('./dom.js').Child>} values */
function facts(values) {
  return el(
    "dl.facts",
    ...Object.entries(values).map(([name, value]) => el("div", el("dt", name), el("dd", value))),
  );
}

/** @param {Chain} chain */
function gapTimeline({ gap_details: gaps, newest }) {
  if (gaps.length === 0) return [];
  const margin = Math.ceil((newest - gaps[0].first + 1) / 8);
  /** @type {Array<[string, number]>} */
  const stretches = [["good", margin]];
  gaps.forEach((gap, index) => {
    stretches.push([gap.being_sent ? "warn" : "bad", gap.last - gap.first + 1]);
    stretches.push(["", (gaps[index + 1]?.first ?? newest + 1) - gap.last - 1]);
  });
  return [
    el("h3", "Gaps"),
    bar(stretches),
    el(
      "div.ends",
      el("span", "visible to queries"),
      el("span", `held, up to position ${count(newest)}`),
    ),
    ...gaps
      .slice(0, 4)
      .map((gap) =>
        el(
          "p",
          `${moment(gap.from)} to ${moment(gap.to)} `,
          el("span.dim", `positions ${count(gap.first)} to ${count(gap.last)}, `),
          gap.being_sent
            ? el("span.toned.warn", "being sent again")
            : el("span.toned.bad", "no longer sent"),
        ),
      ),
  ];
}

/** @param {Chain} chain */
function catchUp({ catch_up: up, state, gap_details: gaps }) {
  if (!up || state !== "repairing") return [];
  // A gap that is no longer sent does not close, unless its data is past the diode already.
  const willEnd = up.limited_by !== "link" || gaps.every((gap) => gap.being_sent);
  return [
    el("h3", "Catching up"),
    bar([
      ["good", up.progress],
      ["", 1 - up.progress],
    ]),
    el(
      "p",
      `${percent(up.progress)} done; missing: ${duration(up.missing_s)}; time left: ${duration(willEnd ? up.left_s : null)}`,
      up.limited_by === "office" ? ". The office is slower than the link." : "",
      up.limited_by === "wan" ? ". The WAN is slower than the link." : "",
    ),
  ];
}

/**
 * The chain's way, with the leg at fault marked.
 * @param {Chain} chain
 */
function legs({ at_fault: fault, gateways = [], diodes = [] }) {
  const names = ["plant", "diode", ...(gateways.length > 0 ? ["gateway", "WAN"] : []), "office"];
  const suspects = fault?.split("_or_") ?? [];
  const verdict = suspects.length > 1 ? "may be at fault" : "at fault";
  const pills = names.map((name) =>
    suspects.includes(name.toLowerCase())
      ? el("span.pill.bad", `${name} ${verdict}`)
      : el("span.dim", name),
  );
  return [
    el("p", ...pills.flatMap((pill, index) => (index > 0 ? [" → ", pill] : [pill]))),
    ...diodes.map(({ state, lag_s: lag, loss, mbit }, index) =>
      el(
        "p.dim",
        `Diode ${index + 1}: `,
        state === "silent"
          ? el("span.toned.bad", "silent")
          : `lag ${duration(lag)}, loss ${percent(loss)}, ${+mbit.toPrecision(3)} Mbit/s`,
        ".",
      ),
    ),
    ...gateways.map(({ name, silent_s: silent, waiting_bytes: waiting }) =>
      el("p.dim", `Gateway ${name}: heard ${duration(silent)} ago, ${bytes(waiting)} waiting.`),
    ),
  ];
}

/** @param {Chain} chain */
function linkFacts(chain) {
  const { link, budget } = chain;
  if (isUnreported(chain)) return el("p.dim", "unknown");
  return facts({
    "Loss / budget": lossAgainstBudget(chain),
    "Files lost": `${count(link.files_lost)} of ${count(link.files + link.files_lost)}`,
    "Files rebuilt": count(link.files_rebuilt),
    Use: `${+link.mbit.toPrecision(3)} Mbit/s (${percent(link.share)})`,
    "Heals an outage of": budget
      ? `${duration(budget.outage_s)} in ${duration(budget.catch_up_s)}`
      : "unknown",
  });
}

/** @param {Chain} chain */
function lagSentence(chain) {
  if (chain.lag_unknown) return `Lag is unknown: ${chain.lag_unknown}`;
  if (lacksReplicas(chain)) return "Lag is unknown: most of its replicas are down.";
  const lag = duration(chain.lag_s);
  if (chain.lag_basis !== "least_delay") return `Lag is ${lag}.`;
  return `Lag is at least ${lag}: the clocks disagree, so a steady delay would not show.`;
}

/** @param {Chain} chain */
function plantFacts(chain) {
  const { plant, clock_offset_s: offset } = chain;
  if (!plant) return el("p", plantSummary(chain));
  return facts({
    Nodes: plantSummary(chain),
    Sender: `${plant.sender}, version ${plant.version}`,
    "Disk free": bytes(plant.disk_free_bytes),
    "Refused writes": count(plant.refused_writes),
    Unsent: bytes(plant.unsent_bytes),
    Clock:
      offset === null
        ? "unknown"
        : `${duration(Math.abs(offset))} ${offset < 0 ? "ahead" : "behind"}`,
  });
}

/**
 * @param {Chain} chain
 * @param {string} now the office's time
 */
export function showDetail(chain, now) {
  fill("detail-top", [
    el("h2", `${chain.source} `, statePill(chain)),
    ...chain.alarms.map(alarmCard),
    el(
      "p",
      chain.complete_through && `Complete through ${moment(chain.complete_through)}. `,
      lagSentence(chain),
    ),
    ...chain.breaks.map((split) =>
      el(
        "p.toned.warn",
        `New lineage since ${moment(split.time)}, by ${split.actor}: ${split.reason}`,
      ),
    ),
    ...gapTimeline(chain),
    ...catchUp(chain),
  ]);

  const { step_s: step, lag_s: lags } = historyOf(chain);
  const times = lags.map((_, index) => Date.parse(now) / 1000 - (lags.length - 1 - index) * step);
  lagChart ??= timeChart(byId("lag-chart"), { height: 150, lines: [{ format: duration }] });
  lagChart.setData([times, lags]);

  fill("detail-bottom", [
    el("h3", "Link"),
    ...legs(chain),
    linkFacts(chain),
    el("h3", "Plant, as last heard"),
    plantFacts(chain),
    el("h3", isUnreported(chain) ? "Replicas" : `Replicas, ${bytes(chain.stored_bytes)} each`),
    el(
      "p",
      ...chain.replica_details.flatMap(({ node, state, copies_later: follows, copy }) => [
        follows
          ? el("span.pill.warn", `${node} third copy follows`)
          : el(`span.pill.${state === "open" ? "good" : "bad"}`, `${node} ${state}`),
        copy
          ? ` has copied ${bytes(copy.copied_bytes)} of ${bytes(copy.total_bytes)}; time left: ${duration(copy.left_s)} `
          : " ",
      ]),
    ),
  ]);
}
