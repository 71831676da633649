// How a document holds a settled value.
import { BSON, Decimal128, type Document, Double, UUID } from "mongodb";
import { TidemarkError } from "./errors.js";
import { type Column, keyOf, type Row, type Table } from "./models.js";
import { Moment } from "./times.js";

/** Values by their dotted paths. */
export type Fields = Map<string, unknown>;

const extremes = { Infinity: 2n ** 63n - 1n, "-Infinity": -(2n ** 63n) };

/** A BSON date may be beyond any Date, as the infinities are. The driver writes what getTime gives, within 64 bits. */
class FarDate extends Date {
  constructor(private readonly ms: number) {
    super(0);
  }

  override getTime(): number {
    return this.ms;
  }
}

/** Spells the names within a JSON value as the copy does. */
function escapeNames(_name: string, value: unknown): unknown {
  if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
  const code = (mark: string) => `%${mark.charCodeAt(0).toString(16).toUpperCase()}`;
  return new Map(Object.entries(value).map(([name, inner]) => [name.replace(/^\$|\.|%(?=2[E45])/g, code), inner]));
}

/** A decimal stays a string if no Decimal128 gives it back. */
function decimalOf(column: Column, text: string): Decimal128 | string {
  const [whole = "", fraction = ""] = text.replace("-", "").split(".");
  const digits = (whole + fraction).replace(/^0+/, "");
  const excess = Math.max(digits.length - 34, fraction.length - 6176);
  if (excess <= 0) return Decimal128.fromString(text);
  const spare = column.padded || (column.scale === undefined && fraction) ? 0 : digits.length - digits.replace(/0+$/, "").length;
  if (excess > spare || excess - fraction.length > 6111) return text;
  return Decimal128.fromString(`${text.startsWith("-") ? "-" : ""}${digits.slice(0, -excess)}e${excess - fraction.length}`);
}

function timeOf(column: Column, kind: string, value: Moment | keyof typeof extremes): unknown {
  if (!(value instanceof Moment)) return kind === "micros" ? extremes[value] : new FarDate(Number(extremes[value]));
  if (kind === "micros") return value.micros;
  return value.rest && !column.micros ? { date: value.date, micros: value.rest } : value.date;
}

function convert(column: Column, value: unknown): unknown {
  if (value === null) return null;
  if (Array.isArray(value)) return value.map((element) => convert(column, element));
  const kind = column.element ?? column.kind;
  switch (kind) {
    case "json":
      return JSON.parse(value as string, escapeNames);
    case "date":
    case "micros":
      return timeOf(column, kind, value as Moment);
    case "int":
      return Number(value);
    case "double":
      return new Double(value as number);
    case "decimal":
      return decimalOf(column, String(value));
    case "uuid":
      return new UUID(value as string);
    case "string":
      return String(value);
    default:
      return value;
  }
}

/** Returns a column's value under each of its paths. A companion that is not needed is null. */
export function fieldsOf(column: Column, value: unknown): [string, unknown][] {
  // All spellings of a number are one key.
  const loose = column.key && column.type === "decimal" && column.scale === undefined;
  const normal = loose ? String(value).replace(/\.0*$|(?<=\.\d*[1-9])0+$/, "") : value;
  const held = convert(column, normal);
  const fields: [string, unknown][] = [[column.field, held]];
  if (column.copy) fields.push([column.copy, held]);
  if (column.micros) fields.push([column.micros, value instanceof Moment && value.rest ? value.micros : null]);
  if (column.exact) fields.push([column.exact, normal === value ? null : convert(column, value)]);
  return fields;
}

/** Reads canonical extended JSON, with dates of any size. */
function thaw(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(thaw);
  if (typeof value !== "object" || value === null) return value;
  if ("$date" in value) return new FarDate(Number((value.$date as { $numberLong: string }).$numberLong));
  if (Object.keys(value)[0]?.startsWith("$")) return BSON.EJSON.deserialize(value, { relaxed: false });
  return Object.fromEntries(Object.entries(value).map(([name, inner]) => [name, thaw(inner)]));
}

export function constantOf(constant: string): [string, unknown][] {
  return Object.entries(JSON.parse(constant)).map(([path, value]) => [path, thaw(value)]);
}

/** Returns a value that has been read, unless the driver has lost a part of it. */
export function whole<T>(value: T): T {
  if (value instanceof Date && Number.isNaN(value.getTime())) {
    throw new TidemarkError("a claim has an infinite time, which the driver cannot read, so make this write through the gateway");
  }
  if (value?.constructor === Object) Object.values(value).forEach(whole);
  return value;
}

export function nest(fields: Fields): Document {
  const document: Document = Object.create(null);
  for (const [path, value] of fields) {
    const names = path.split(".");
    const last = names.pop() as string;
    let parent = document;
    for (const name of names) parent = parent[name] ??= Object.create(null);
    parent[last] = value;
  }
  return document;
}

export function idOf(table: Table, row: Row): unknown {
  const fields = keyOf(table, row).flatMap((c) => fieldsOf(c, row[c.name]));
  return nest(new Map(fields.filter(([, value]) => value !== null)))._id;
}
