// A driver and PostgreSQL read, round and respell a value. Here that is done first, so that either side gets the same row, or neither does.
import { TidemarkError } from "./errors.js";
import { type Column, given, keyOf, type Row, type Table } from "./models.js";
import { settleTime } from "./times.js";

const decimal = /^([+-]?)(?=\.?\d)(\d*)(?:\.(\d*))?(?:e([+-]?\d{1,4}))?$/i;
const special = /^(NaN|-?Infinity)$/;
const mostDimensions = 6;

function refuse(why: string): never {
  throw new TidemarkError(why);
}

/** Returns the text of a string, a number or a boolean. */
function textOf(value: unknown): string {
  return ["string", "number", "bigint", "boolean"].includes(typeof value) ? String(value) : refuse("give a string or a number");
}

/** Spells a number as PostgreSQL prints it. It rounds a half away from zero, or else drops no digit but a zero. */
function decimalText(text: string, scale: number | undefined, round: boolean): string {
  const [, sign, whole, fraction = "", exponent = 0] = decimal.exec(text.trim()) ?? refuse("the value is no number");
  let [digits, places] = [BigInt(whole + fraction), fraction.length - Number(exponent)];
  if (scale !== undefined && places > scale) {
    const unit = 10n ** BigInt(places - scale);
    if (round || digits % unit === 0n) [digits, places] = [(digits + unit / 2n) / unit, scale];
  }
  const shown = Math.max(places, scale ?? 0, 0);
  const all = String(digits * 10n ** BigInt(shown - places)).padStart(shown + 1, "0");
  return (sign === "-" && digits ? "-" : "") + (shown ? `${all.slice(0, -shown)}.${all.slice(-shown)}` : all);
}

function settleInteger(text: string, bits: number): bigint {
  const digits = decimalText(text, 0, false);
  if (digits.includes(".")) refuse("the number is not an integer");
  return BigInt.asIntN(bits, BigInt(digits)) === BigInt(digits) ? BigInt(digits) : refuse(`the number does not fit in ${bits} bits`);
}

function settleFloat(value: unknown, single: boolean): number {
  const text = textOf(value).trim();
  if (special.test(text)) return Number(text);
  if (!decimal.test(text)) refuse("the value is no number");
  const number = single ? Math.fround(Number(text)) : Number(text);
  return Number.isFinite(number) && (number !== 0 || !/^[^e]*[1-9]/i.test(text)) ? number : refuse("the number is out of range");
}

function settleJson(column: Column, value: unknown): string {
  const text = typeof value === "string" && (column.element ?? column.kind) === "string" ? value : JSON.stringify(value);
  JSON.parse(text);
  return column.type === "jsonb" && text.replaceAll("\\\\", "").includes("\\u0000") ? refuse("jsonb cannot hold NUL") : text;
}

function settleText(column: Column, text: string): string {
  if (text.includes("\0")) refuse("a text cannot hold NUL");
  if (column.like && (!new RegExp(`^(${column.like})$`).test(text) || (column.unlike && new RegExp(column.unlike).test(text)))) {
    refuse(`write it as PostgreSQL prints it, in the style of "${column.example}"`);
  }
  if (!column.width) return text;
  const trimmed = text.replace(/ +$/, "");
  return trimmed + " ".repeat(Math.max(column.width - [...trimmed].length, 0));
}

/** Returns what one of the drivers' own types stands for. */
function unwrap(value: unknown): unknown {
  const wrapper = value as { _bsontype?: string; sub_type?: number; toPostgres?: () => unknown; value(): unknown; toUUID(): unknown };
  if (wrapper._bsontype === "Binary") return wrapper.sub_type === 4 ? String(wrapper.toUUID()) : wrapper.value();
  if (["Decimal128", "Double", "Int32", "Long"].includes(wrapper._bsontype ?? "")) return String(value);
  return wrapper.toPostgres?.() ?? value;
}

function settleScalar(column: Column, wrapped: unknown, round: boolean): unknown {
  if (wrapped === null || wrapped === undefined) return null;
  if (column.type.startsWith("json")) return settleJson(column, wrapped);
  const value = unwrap(wrapped);
  switch (column.type) {
    case "bool":
      return /^(true|t|1)$/i.test(textOf(value)) || (!/^(false|f|0)$/i.test(textOf(value)) && refuse("give true or false"));
    case "int16":
    case "int32":
    case "int64":
      return settleInteger(textOf(value), Number(column.type.slice(3)));
    case "float32":
    case "float64":
      return settleFloat(value, column.type === "float32");
    case "decimal":
      return special.test(textOf(value)) ? textOf(value) : decimalText(textOf(value), column.scale, round);
    case "bytes":
      return value instanceof Uint8Array ? Buffer.from(value) : refuse("give a Buffer");
    case "uuid": {
      const digits = textOf(value).replace(/^\{|\}$|-/g, "");
      const parts = /^[0-9a-f]{32}$/i.test(digits) ? /(.{8})(.{4})(.{4})(.{4})(.*)/.exec(digits.toLowerCase()) : null;
      return parts?.slice(1).join("-") ?? refuse("the value is no UUID");
    }
    case "date":
    case "timestamp":
    case "local_timestamp":
      return settleTime(column, value, round);
    default:
      return settleText(column, textOf(value));
  }
}

/** Returns the lengths of an array's dimensions. */
function shapeOf(value: unknown): number[] {
  if (!Array.isArray(value)) return [];
  const [first = [], ...others] = Array.from(value, shapeOf);
  if (first.includes(0) || first.length >= mostDimensions || others.some((other) => String(other) !== String(first))) {
    refuse(`an array's rows must have one length, which is not zero, in up to ${mostDimensions} dimensions`);
  }
  return [value.length, ...first];
}

function settleValue(column: Column, value: unknown, round: boolean): unknown {
  if (column.refusal) refuse(column.refusal);
  if (value === null) return column.notNull ? refuse("the column takes no null") : null;
  if (column.kind !== "array") return settleScalar(column, value, round);
  if (shapeOf(value).length === 0) refuse("give an array");
  const each = (inner: unknown): unknown => (Array.isArray(inner) ? Array.from(inner, each) : settleScalar(column, inner, round));
  return each(value);
}

/** Returns a row as its table would store it, with JSON and decimals as text. */
export function settle(table: Table, row: Row, round = true): Row {
  return Object.fromEntries(
    given(table, row).map((column) => {
      try {
        return [column.name, settleValue(column, row[column.name], round)];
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
