import pg from "pg";
import { TidemarkError } from "./errors.js";
import type { Column } from "./models.js";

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
function momentOf(value: unknown, zoned: boolean): Moment {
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

/** How much of a time's text each type keeps. */
const lengths: Record<string, number> = { date: 10, local_timestamp: 26, timestamp: 27 };

/** Returns a Moment, or a text for an infinity or a column that is kept as a string. */
export function settleTime(column: Column, value: unknown, round: boolean): Moment | string {
  if (typeof value === "string" && /^-?infinity$/i.test(value)) return value.startsWith("-") ? "-Infinity" : "Infinity";
  const { micros } = momentOf(value, column.type === "timestamp");
  const tick = BigInt((round && column.tick) || 1);
  const moment = new Moment(column.type === "date" ? below(micros, 86_400_000_000n) : below(micros + tick / 2n, tick));
  if ((column.element ?? column.kind) !== "string") return moment;
  const text = moment.toPostgres();
  return text.slice(0, text.length - 27 + (lengths[column.type] as number));
}

/** Returns the present, as a clock on the wall shows it in a zone. */
export function now(timeZone: string | undefined): string {
  const date = new Date();
  if (!timeZone) return date.toISOString();
  const [, sign, hours = 0, minutes = 0] =
    /GMT(?:([+-])(\d\d):(\d\d))?/.exec(date.toLocaleString("en", { timeZone, timeZoneName: "longOffset" })) ?? [];
  return new Date(date.getTime() + (sign === "-" ? -1 : 1) * (Number(hours) * 60 + Number(minutes)) * 60_000).toISOString();
}
