// A line over time, in UTC, drawn by uPlot.

const AXIS_MARGIN_PX = 24;
const DIGIT_PX = 7;
const DAY_S = 86400;

/**
 * @typedef {object} TrendLook
 * @property {[number, number]} range_s
 * @property {number} digits room for labels, the same for trends whose times must line up
 * @property {boolean} isWhole whole numbers are drawn as steps, since they have nothing in between
 * @property {(index: number) => string|null|undefined} textAt a point's value with all its digits
 * @property {(from_s: number, to_s: number) => void} onZoom
 */

/** @param {number} seconds */
function clock(seconds) {
  return new Date(Math.round(seconds * 1000)).toISOString();
}

/**
 * The date stands below the first time, and wherever it changes.
 * @param {number[]} ticks
 * @param {number} step_s
 */
function timeLabels(ticks, step_s) {
  const dates = ticks.map((tick) => clock(tick).slice(0, 10));
  if (step_s >= DAY_S) return dates;
  return ticks.map((tick, index) => {
    const time = clock(tick).slice(11, step_s < 1 ? 23 : 19);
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
 */
function lonePoints(chart) {
  const heights = [...chart.data[1]];
  const isDrawn = (/** @type {number} */ index) => typeof heights[index] === "number";
  const x = (/** @type {number} */ index) => chart.valToPos(chart.data[0][index], "x");
  const lone = [];
  for (let first = 0, last = 0; first < heights.length; first = ++last) {
    while (isDrawn(last) && isDrawn(last + 1)) last++;
    if (isDrawn(first) && x(last) - x(first) < 2) lone.push(first);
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
 * @param {{height: number, format: (value: number) => string, trend?: TrendLook}} look
 */
export function timeChart(parent, { height, format, trend }) {
  const style = getComputedStyle(parent);
  const colour = (/** @type {string} */ name) => () => style.getPropertyValue(name);
  const line = { stroke: colour("--line"), width: 1 };
  const axis = { stroke: colour("--dim"), grid: line, ticks: line };
  const chart = new uPlot(
    {
      width: parent.clientWidth,
      height,
      padding: [10, 36, 0, 0],
      legend: { show: Boolean(trend) },
      cursor: { drag: { x: Boolean(trend), setScale: false } },
      scales: trend
        ? { x: { range: trend.range_s }, y: { range: (_chart, low, high) => padded(low, high) } }
        : { y: { range: (_chart, _low, high) => [0, 1.1 * (high || 1)] } },
      axes: [
        {
          ...axis,
          space: 90,
          values: (_chart, ticks, _axis, _space, step_s) => timeLabels(ticks, step_s),
        },
        {
          ...axis,
          space: 24,
          size: (chart, labels) =>
            Math.max(
              widthOf(chart, labels ?? []),
              AXIS_MARGIN_PX + DIGIT_PX * (trend?.digits ?? 0),
            ),
          values: (_chart, ticks) =>
            ticks.map((tick) => (trend?.isWhole && !Number.isInteger(tick) ? "" : format(tick))),
        },
      ],
      series: [
        { label: "UTC", value: (_chart, seconds) => (seconds === null ? "--" : clock(seconds)) },
        {
          label: "Value",
          value: (_chart, _value, _series, index) => trend?.textAt(index ?? -1) ?? "--",
          stroke: colour("--accent"),
          width: 1.5,
          paths: trend?.isWhole ? uPlot.paths.stepped?.({ align: 1 }) : uPlot.paths.linear?.(),
          points: { show: false, filter: lonePoints, fill: colour("--accent") },
        },
      ],
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "UTC"),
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
