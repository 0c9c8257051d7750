/** @param {number|null|undefined} seconds */
export function duration(seconds) {
  if (seconds === null || seconds === undefined) return "unknown";
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${+seconds.toFixed(1)} s`;
  if (seconds < 7200) return `${+(seconds / 60).toFixed(1)} min`;
  return `${+(seconds / 3600).toFixed(1)} h`;
}

/** @param {number|null} share */
export function percent(share) {
  return share === null ? "?" : `${+(share * 100).toPrecision(2)}%`;
}

/** @param {number} count */
export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(count, 1)) / 3));
  return `${+(count / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** @param {string|null|undefined} time RFC 3339 in UTC */
export function moment(time) {
  return time ? `${time.slice(0, 19).replace("T", " ")} UTC` : "unknown";
}

/** @type {Map<string, Intl.DateTimeFormat>} */
const offsetFormats = new Map();

/**
 * In RFC 3339, with milliseconds and the zone's offset.
 * @param {number} seconds since 1970
 * @param {string} zone
 */
export function clockIn(seconds, zone) {
  const ms = Math.round(seconds * 1000);
  if (zone === "UTC") return new Date(ms).toISOString();
  const format =
    offsetFormats.get(zone) ??
    new Intl.DateTimeFormat("en", { timeZone: zone, timeZoneName: "longOffset" });
  offsetFormats.set(zone, format);
  const offset = format.format(ms).match(/GMT([+-]\d\d:\d\d)/)?.[1] ?? "+00:00";
  const shifted = new Date(ms - Date.parse(`1970-01-01T00:00:00${offset}`));
  return shifted.toISOString().replace("Z", offset);
}

const TYPED_TIME =
  /^(\d{4}-\d\d-\d\d)(?:[ T]+(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d{1,6}))?)?)? *(Z|UTC|[+-]\d\d(?::?\d\d)?)?$/i;
const DAY_S = 86400;

/**
 * The reverse of `clockIn`, by the same rules for zones. A time that comes twice is the second.
 * @param {string} text
 * @param {string} zone counts unless the text has an offset
 * @returns {number} microseconds since 1970
 */
export function readClock(text, zone) {
  const [, date, hour = "0", minute = "00", second = "00", fraction = "", offset] =
    TYPED_TIME.exec(text.trim()) ?? [];
  const clock = `${date}T${hour.padStart(2, "0")}:${minute}:${second}`;
  const asUtc_s = Date.parse(`${clock}Z`) / 1000;
  if (Number.isNaN(asUtc_s) || !clockIn(asUtc_s, "UTC").startsWith(clock)) {
    throw new Error(
      `"${text}" is not a time such as 2024-05-01 14:30:00, or 14:30 +02:00 after a date.`,
    );
  }
  const micros = Number(fraction.padEnd(6, "0"));
  /** @param {string} shift such as +02, +0200 or +02:00 */
  const at = (shift) =>
    Date.parse(`${clock}${shift.slice(0, 3)}:${shift.slice(3).slice(-2) || "00"}`) / 1000;
  if (offset || zone === "UTC") return (/^[+-]/.test(offset) ? at(offset) : asUtc_s) * 1e6 + micros;
  const found = [DAY_S, -DAY_S]
    .map((near_s) => at(clockIn(asUtc_s + near_s, zone).slice(23)))
    .find((seconds) => clockIn(seconds, zone).startsWith(clock));
  if (found === undefined) throw new Error(`The clocks of ${zone} skip ${text}.`);
  return found * 1e6 + micros;
}

/** @param {number} number */
export function count(number) {
  return number.toLocaleString("en");
}

/**
 * With every digit that tells one tick of an axis from the next.
 * @param {number|bigint} value
 */
export function inFull(value) {
  return value.toLocaleString(
    "en",
    typeof value === "bigint" ? {} : { maximumSignificantDigits: 15 },
  );
}
