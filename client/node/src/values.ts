// A driver and PostgreSQL round a value, or give it a zone. Here that is done first, so that either side gets the same row.
import pg from "pg";
import { TidemarkError } from "./errors.js";
import { type Column, given, keyOf, type Row, type Table } from "./models.js";

const below = (n: bigint, step: bigint) => n - (((n % step) + step) % step);

/** A time, in microseconds since 1970. A Date has only milliseconds. */
export class Moment {
  constructor(readonly micros: bigint) {}

  get date(): Date {
    return new Date(Number(below(this.micros, 1000n) / 1000n));
  }

  /** The microseconds that the date lacks. */
  get rest(): number {
    return Number(this.micros - below(this.micros, 1000n));
  }

  toPostgres(): string {
    return this.date
      .toISOString()
      .replace(/^\+0*/, "")
      .replace("Z", `${String(this.rest).padStart(3, "0")}Z`);
  }
}

const isoTime = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(?:(:\d\d)(\.\d+)?)? ?(?:Z|([+-])(\d\d):?(\d\d)?)?)?$/;

/** Reads a Date or a text. Without `zoned` it goes by the clock on the wall, as the driver has PostgreSQL do. */
export function momentOf(value: unknown, zoned = true): Moment {
  if (value instanceof Moment) return value;
  if (value instanceof Date && !Number.isNaN(value.getTime())) {
    const behind = zoned || pg.defaults.parseInputDatesAsUTC ? 0 : Math.round(value.getTimezoneOffset() * 60_000);
    return new Moment(BigInt(value.getTime() - behind) * 1000n);
  }
  const [, day, time = "00:00", second = ":00", fraction = 0, sign = "+", hours = 0, minutes = 0] = isoTime.exec(String(value)) ?? [];
  const wall = `${day}T${time}${second}.000Z`;
  if (new Date(wall).toJSON() !== wall) throw new TidemarkError("a time must be a valid Date, or a text in the form of ISO 8601");
  const ahead = zoned ? Number(`${sign}1`) * (Number(hours) * 60 + Number(minutes)) * 60_000 : 0;
  return new Moment(BigInt(Date.parse(wall) - ahead) * 1000n + BigInt(Math.round(Number(fraction) * 1e6)));
}

function settleTime(column: Column, value: unknown, round: boolean): Moment {
  const { micros } = momentOf(value, column.type === "timestamp");
  const tick = BigInt((round && column.tick) || 1);
  return new Moment(column.type === "date" ? below(micros, 86_400_000_000n) : below(micros + tick / 2n, tick));
}

const decimal = /^([+-]?)(\d*)(?:\.(\d*))?(?:e([+-]?\d{1,4}))?$/i;

/** Rounds a half away from zero. */
function toScale(value: unknown, scale: number): unknown {
  const [, sign, whole, fraction = "", exponent = 0] = decimal.exec(String(value)) ?? [];
  const excess = fraction.length - Number(exponent) - scale;
  if (whole === undefined || whole + fraction === "" || excess <= 0) return value;
  const unit = 10n ** BigInt(excess);
  return `${((BigInt(whole + fraction) + unit / 2n) / unit) * (sign === "-" ? -1n : 1n)}e${-scale}`;
}

/** Spells a number as PostgreSQL prints it, with no exponent. It drops no digit but a zero. */
function decimalText(value: unknown, scale: number | undefined): unknown {
  const [, sign, whole, fraction = "", exponent = 0] = decimal.exec(String(value)) ?? [];
  if (whole === undefined || whole + fraction === "") return value;
  const own = fraction.length - Number(exponent);
  const places = Math.max(scale ?? own, 0);
  const [digits, unit] = [BigInt(whole + fraction), 10n ** BigInt(Math.abs(own - places))];
  if (own > places && digits % unit) return value;
  const text = String(own > places ? digits / unit : digits * unit).padStart(places + 1, "0");
  return (sign === "-" && digits ? "-" : "") + (places ? `${text.slice(0, -places)}.${text.slice(-places)}` : text);
}

/** How much of a time's text each type keeps. */
const timeLengths: Record<string, number> = { date: 10, local_timestamp: 26, timestamp: 27 };

function settleText(column: Column, value: unknown, round: boolean): unknown {
  const length = timeLengths[column.type ?? ""];
  if (length && (value instanceof Date || (typeof value === "string" && isoTime.test(value)))) {
    const text = settleTime(column, value, round).toPostgres();
    return text.slice(0, text.length - 27 + length);
  }
  if (column.type === "decimal" && typeof value !== "object") {
    return decimalText(round && column.scale !== undefined ? toScale(value, column.scale) : value, column.scale);
  }
  if (typeof value !== "string") return column.type?.startsWith("json") ? JSON.stringify(value) : value;
  if (column.type === "uuid") return value.toLowerCase();
  return column.width ? value + " ".repeat(Math.max(column.width - [...value].length, 0)) : value;
}

function settleNumber(column: Column, value: unknown): unknown {
  const number = Number(value);
  if (typeof value === "string" && (value.trim() === "" || (Number.isNaN(number) && value !== "NaN"))) {
    throw new TidemarkError("the text is no number");
  }
  const single = Math.fround(number);
  return column.type === "float32" && single !== 0 && Number.isFinite(single) ? single : value;
}

function settleValue(column: Column, kind: string | undefined, value: unknown, round: boolean): unknown {
  if (value === null || value === undefined) return null;
  switch (kind) {
    case "array":
      return Array.isArray(value) ? value.map((v) => settleValue(column, Array.isArray(v) ? kind : column.element, v, round)) : value;
    case "json":
      return JSON.stringify(value);
    case "date":
    case "micros":
      return column.type ? settleTime(column, value, round) : value;
    case "decimal":
      return round && column.scale !== undefined ? toScale(value, column.scale) : value;
    case "string":
      return settleText(column, value, round);
    case "int":
    case "long":
    case "double":
      return settleNumber(column, value);
    default:
      return value;
  }
}

/** Returns a row as its table would store it, with JSON as text. */
export function settle(table: Table, row: Row, round = true): Row {
  return Object.fromEntries(
    given(table, row).map((column) => {
      try {
        return [column.name, settleValue(column, column.kind, row[column.name], round)];
      } catch (cause) {
        throw new TidemarkError(`${table.sql}.${column.name}: ${(cause as Error).message}`, { cause });
      }
    }),
  );
}

/** Returns a key to look for. It is not rounded, since it could then find another row. */
export function settleKey(table: Table, key: Row): Row {
  return settle(table, Object.fromEntries(keyOf(table, key).map((column) => [column.name, key[column.name]])), false);
}
