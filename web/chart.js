import { byId } from "./dom.js";

const COLOURS = ["#2b7de9", "#e8710a", "#1e9e62", "#c2419b", "#8a63d2", "#0fa3b1"];
const AXIS_MARGIN_PX = 24;
export const LINES_MAX = COLOURS.length;

/**
 * With every digit that tells one tick from the next.
 * @param {number} value
 */
function inFull(value) {
  return value.toLocaleString(undefined, { maximumSignificantDigits: 15 });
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
 * A time chart in UTC that fills the width of its element.
 * @param {string} id
 * @param {{labels: string[], height: number, format?: (value: number) => string, joinGaps?: boolean,
 *          onZoom?: (from_s: number, to_s: number) => void}} look
 */
export function timeChart(id, { labels, height, format, joinGaps, onZoom }) {
  const parent = byId(id);
  const style = getComputedStyle(parent);
  const line = { stroke: () => style.getPropertyValue("--line"), width: 1 };
  const axis = { stroke: () => style.getPropertyValue("--dim"), grid: line, ticks: line };
  const clock = (/** @type {number} */ seconds) => new Date(seconds * 1000).toISOString();
  const chart = new uPlot(
    {
      width: parent.clientWidth,
      height,
      legend: { show: Boolean(onZoom) },
      cursor: { drag: { x: Boolean(onZoom), setScale: false } },
      scales: format ? { y: { range: (_chart, _low, high) => [0, 1.1 * (high || 1)] } } : {},
      axes: [
        {
          ...axis,
          space: 90,
          values: (_chart, ticks, _axis, _space, step) =>
            ticks.map((tick) =>
              step >= 86400 ? clock(tick).slice(0, 10) : clock(tick).slice(11, step < 1 ? 23 : 19),
            ),
        },
        {
          ...axis,
          size: (chart, values) => widthOf(chart, values ?? []),
          values: (_chart, ticks) => ticks.map(format ?? inFull),
        },
      ],
      series: [
        { label: "UTC", value: (_chart, seconds) => (seconds === null ? "--" : clock(seconds)) },
        ...labels.map((label, index) => ({
          label,
          value: (/** @type {uPlot} */ _chart, /** @type {number | null} */ value) =>
            value === null ? "--" : inFull(value),
          stroke: COLOURS[index],
          width: 1.5,
          spanGaps: joinGaps,
        })),
      ],
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "UTC"),
      hooks: {
        setSelect: [
          (self) => {
            const { left, width } = self.select;
            if (width > 0) onZoom?.(self.posToVal(left, "x"), self.posToVal(left + width, "x"));
          },
        ],
        destroy: [() => resizing.disconnect()],
      },
    },
    [[]],
    parent,
  );
  const resizing = new ResizeObserver(() => chart.setSize({ width: parent.clientWidth, height }));
  resizing.observe(parent);
  return chart;
}
