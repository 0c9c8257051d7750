// Lines over time, drawn by uPlot.

import { clockIn } from "./format.js";

const AXIS_MARGIN_PX = 24;
const AXIS_ROOM_PX = 160;
const DIGIT_PX = 7;
const DAY_S = 86400;
/** After the page's own accent. They stay apart with the common kinds of colour blindness. */
const LINE_COLOURS = ["#e69f00", "#009e73", "#cc79a7", "#d55e00", "#888888"];

/**
 * @typedef {object} Line
 * @property {(value: number) => string} format
 * @property {string} [label]
 * @property {string} [axis] its title. Lines with the same one share an axis
 * @property {boolean} [isWhole] its axis then has no labels between whole numbers
 * @property {(index: number) => string|null|undefined} [textAt] a point's value with all its digits
 */

/**
 * @typedef {object} TrendLook
 * @property {[number, number]} range_s
 * @property {number} digits room for labels, the same for trends whose times must line up
 * @property {string} zone
 * @property {(from_s: number, to_s: number) => void} onZoom
 */

/**
 * The date stands below the first time, and wherever it changes.
 * @param {number[]} ticks
 * @param {number} step_s
 * @param {string} zone
 */
function timeLabels(ticks, step_s, zone) {
  const dates = ticks.map((tick) => clockIn(tick, zone).slice(0, 10));
  if (step_s >= DAY_S) return dates;
  return ticks.map((tick, index) => {
    const time = clockIn(tick, zone).slice(11, step_s < 1 ? 23 : 19);
    return dates[index] === dates[index - 1] ? time : `${time}\n${dates[index]}`;
  });
}

/**
 * Of an axis that shows these labels whole.
 * @param {uPlot} chart
 * @param {string[]} labels
 */
function widthOf(chart, labels) {
  chart.ctx.font = chart.axes[1].font?.[0] ?? "";
  const widths = labels.map((label) => chart.ctx.measureText(label).width / devicePixelRatio);
  return AXIS_MARGIN_PX + Math.ceil(Math.max(0, ...widths));
}

/**
 * With room above and below, so that an open breaker's line does not hide on the time axis.
 * @param {number} low
 * @param {number} high
 * @returns {[number, number]}
 */
function padded(low, high) {
  const room = low === high ? 1 : (high - low) / 10;
  // Ticks closer than this would be the same double.
  const least = Math.abs(high) * 1e-13;
  return [low - Math.max(room, least), high + Math.max(room, least)];
}

/**
 * Points with a hole on each side, which no line would show.
 * @param {uPlot} chart
 * @param {number} series
 */
function lonePoints(chart, series) {
  // Undefined stands for a time of another line.
  const own = [...chart.data[series].keys()].filter((at) => chart.data[series][at] !== undefined);
  const heights = own.map((at) => chart.data[series][at]);
  const isDrawn = (/** @type {number} */ index) => typeof heights[index] === "number";
  const x = (/** @type {number} */ index) => chart.valToPos(chart.data[0][own[index]], "x");
  const lone = [];
  for (let first = 0, last = 0; first < heights.length; first = ++last) {
    while (isDrawn(last) && isDrawn(last + 1)) last++;
    if (isDrawn(first) && x(last) - x(first) < 2) lone.push(own[first]);
  }
  return lone;
}

/**
 * @param {uPlot} chart
 * @param {TrendLook["onZoom"]} onZoom
 */
function zoomToSelection(chart, onZoom) {
  const { left, width } = chart.select;
  if (width < 2) return;
  const [from_s, to_s] = [left, left + width].map((x) => chart.posToVal(x, "x"));
  chart.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
  // Zooming destroys the chart. Done within its mouse handler, that would leave the handler on the
  // document, to fire at every later click.
  setTimeout(() => onZoom(from_s, to_s));
}

/**
 * A chart that fills the width of `parent`. Without `trend` it starts at zero and takes no input.
 * @param {HTMLElement} parent
 * @param {{height: number, lines: Line[], trend?: TrendLook}} look
 */
export function timeChart(parent, { height, lines, trend }) {
  const zone = trend?.zone ?? "UTC";
  const titles = [...new Set(lines.map((one) => one.axis))];
  const scaleOf = (/** @type {string|undefined} */ title) => `y${titles.indexOf(title) || ""}`;
  /** @type {uPlot.Scale} */
  const upright = {
    range: (_chart, low, high) => (trend ? padded(low, high) : [0, 1.1 * (high || 1)]),
  };
  const style = getComputedStyle(parent);
  const colour = (/** @type {string} */ name) => () => style.getPropertyValue(name);
  const line = { stroke: colour("--line"), width: 1 };
  const axis = { stroke: colour("--dim"), grid: line, ticks: line };
  const strokeOf = (/** @type {number} */ index) => LINE_COLOURS[index - 1] ?? colour("--accent");
  /** @type {(title: string|undefined, index: number) => uPlot.Axis} */
  const uprightAxis = (title, index) => {
    const own = lines.filter((one) => one.axis === title);
    const isWhole = own.every((one) => one.isWhole);
    return {
      ...axis,
      ...(index > 0 && { grid: { show: false } }),
      ...(own.length === 1 && lines.length > 1 && { stroke: strokeOf(lines.indexOf(own[0])) }),
      // On a phone, further axes would leave no room for the lines.
      show: index < 2 || parent.clientWidth > AXIS_ROOM_PX * titles.length,
      scale: scaleOf(title),
      label: title,
      side: index % 2 ? 1 : 3,
      space: 24,
      size: (chart, labels) =>
        Math.max(widthOf(chart, labels ?? []), AXIS_MARGIN_PX + DIGIT_PX * (trend?.digits ?? 0)),
      values: (_chart, ticks) =>
        ticks.map((tick) => (isWhole && !Number.isInteger(tick) ? "" : own[0].format(tick))),
    };
  };
  /** @type {(line: Line, index: number) => uPlot.Series} */
  const seriesOf = ({ label, axis: title, isWhole, textAt }, index) => {
    const stroke = strokeOf(index);
    return {
      label: label ?? "Value",
      scale: scaleOf(title),
      // The index that uPlot offers is of the line's own nearest point, which may be a later one.
      value: (chart) => textAt?.(chart.cursor.idx ?? -1) ?? "--",
      stroke,
      width: 1.5,
      paths: trend || isWhole ? uPlot.paths.stepped?.({ align: 1 }) : uPlot.paths.linear?.(),
      points: { show: false, filter: lonePoints, fill: stroke },
    };
  };
  const chart = new uPlot(
    {
      width: parent.clientWidth,
      height,
      padding: [10, 36, 0, 0],
      legend: { show: Boolean(trend) },
      cursor: { drag: { x: Boolean(trend), setScale: false } },
      scales: {
        ...(trend && { x: { range: trend.range_s } }),
        ...Object.fromEntries(titles.map((title) => [scaleOf(title), { ...upright }])),
      },
      axes: [
        {
          ...axis,
          space: 90,
          values: (_chart, ticks, _axis, _space, step_s) => timeLabels(ticks, step_s, zone),
        },
        ...titles.map(uprightAxis),
      ],
      series: [
        {
          label: zone,
          value: (_chart, seconds) => (seconds === null ? "--" : clockIn(seconds, zone)),
        },
        ...lines.map(seriesOf),
      ],
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), zone),
      hooks: {
        setSelect: [(self) => trend && zoomToSelection(self, trend.onZoom)],
        destroy: [() => resizing.disconnect()],
      },
    },
    [[], []],
    parent,
  );
  const resizing = new ResizeObserver(() => chart.setSize({ width: parent.clientWidth, height }));
  resizing.observe(parent);
  return chart;
}
