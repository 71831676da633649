import { randomInt, randomUUID } from "node:crypto";
import {
  BSON,
  type ClientSession,
  type Collection,
  type Db,
  Decimal128,
  type Document,
  Double,
  MongoError,
  MongoNetworkError,
  MongoOperationTimeoutError,
  MongoServerSelectionError,
  Timestamp,
  UUID,
} from "mongodb";
import { TidemarkError, Unavailable, ValueTaken } from "./errors.js";
import type { Router } from "./gateways.js";
import { type Claim, type Column, type Filled, given, keyOf, type Row, type Table, type Try } from "./models.js";
import { momentOf, settle } from "./values.js";

const stepMs = 10_000;
// The fence's refusals, what it ends, timeouts and a failover.
const passing = new Set([13, 371, 11601, 251, 237, 43, 175, 50, 262, 6, 7, 89, 91, 133, 189, 9001, 10107, 11600, 11602, 13435, 13436]);

// Reads give each long as a bigint, whatever the client's own settings are.
const exact = { useBigInt64: true, promoteLongs: true, promoteValues: true };

/** Values by their dotted paths. */
type Fields = Map<string, unknown>;

/** Spells the names within a JSON value as the copy does. */
function escapeNames(_name: string, value: unknown): unknown {
  if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
  const code = (mark: string) => `%${mark.charCodeAt(0).toString(16).toUpperCase()}`;
  return new Map(Object.entries(value).map(([name, inner]) => [name.replace(/^\$|\.|%(?=2[E45])/g, code), inner]));
}

/** Returns a settled value as a document holds it. */
function convert(kind: string | undefined, value: unknown, element?: string): unknown {
  const scalar = typeof value === "string" || typeof value === "number" || typeof value === "bigint";
  if (value === null) return null;
  if (Array.isArray(value) && kind === "array") return value.map((v) => convert(Array.isArray(v) ? kind : element, v, element));
  if (kind === "json") return JSON.parse(value as string, escapeNames);
  if (kind === "micros" && typeof value !== "number" && typeof value !== "bigint") return momentOf(value).micros;
  if (kind === "date") {
    const { date, rest } = momentOf(value);
    return rest ? { date, micros: rest } : date;
  }
  if (!scalar) return value;
  switch (kind) {
    case "long":
      if (BigInt.asIntN(64, BigInt(value)) !== BigInt(value)) throw new TidemarkError(`${value} does not fit in 64 bits`);
      return BigInt(value);
    case "int":
      return Number(value);
    case "double":
      return new Double(Number(value));
    case "decimal":
      return Decimal128.fromString(String(value));
    case "uuid":
      return new UUID(String(value));
    case "string":
      return String(value);
    default:
      return value;
  }
}

/** Returns a column's value under each of its paths. A companion that is not needed is null. */
function fieldsOf(column: Column, value: unknown): [string, unknown][] {
  const moment = column.micros && value !== null ? momentOf(value) : undefined;
  const held = moment ? moment.date : convert(column.kind, value, column.element);
  const fields: [string, unknown][] = [[column.field, held]];
  if (column.copy) fields.push([column.copy, held]);
  if (column.micros) fields.push([column.micros, moment?.rest ? moment.micros : null]);
  return fields;
}

function nest(fields: Fields): Document {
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

function idOf(table: Table, row: Row): unknown {
  const fields = keyOf(table, row).flatMap((c) => fieldsOf(c, row[c.name]));
  return nest(new Map(fields.filter(([, value]) => value !== null)))._id;
}

/** A try on MongoDB. */
export class TargetTry implements Try {
  readonly db: Db;
  readonly session: ClientSession;
  /** The claim has been taken from its holder by then, so the transaction may not commit, even if the work catches this. */
  private taken: ValueTaken | undefined;

  constructor(
    database: Db,
    private readonly gateways: Router,
  ) {
    this.db = database.client.db(database.databaseName, { timeoutMS: stepMs });
    this.session = database.client.startSession();
  }

  async begin(): Promise<void> {
    this.session.startTransaction({ readConcern: "snapshot", readPreference: "primary", writeConcern: { w: "majority", journal: true } });
  }

  private rows(table: Table): Collection<Document & { _id: never }> {
    if (table.unwritable) throw new TidemarkError(`${table.sql}: ${table.unwritable}`);
    return this.db.collection(table.collection);
  }

  private find(table: Table, filter: Document): Promise<Document | null> {
    return this.rows(table).findOne(filter, { session: this.session, ...exact });
  }

  private async fill(name: string, table: Table, column: Column, filled: Filled): Promise<[string, unknown][]> {
    switch (column.default) {
      case undefined: {
        const constant = column.constant ? BSON.EJSON.parse(column.constant, { relaxed: false }).v : null;
        return [column.field, column.copy ?? column.field].map((path) => [path, constant]);
      }
      case "now":
        return fieldsOf(column, settle(table, { [column.name]: new Date().toISOString() })[column.name]);
      case "number":
      case "uuid":
        filled[column.name] = column.sequence ? await this.gateways.number(name, column.sequence) : randomUUID();
        return fieldsOf(column, filled[column.name]);
      default:
        throw new TidemarkError(`only PostgreSQL can compute ${name}.${column.name}, so give its value`);
    }
  }

  async insert(name: string, table: Table, row: Row): Promise<Filled> {
    const columns = given(table, row);
    const filled: Filled = {};
    const fields: Fields = new Map();
    for (const c of table.columns) {
      for (const [path, value] of columns.includes(c) ? fieldsOf(c, row[c.name]) : await this.fill(name, table, c, filled)) {
        if (value !== null || (path === c.field && !table.omitNulls)) fields.set(path, value);
      }
    }
    const document = nest(fields);
    if (table.claims.length === 0) {
      await this.rows(table).insertOne(document as never, { session: this.session });
      return filled;
    }
    for (const claim of table.claims) fields.set(claim.receipt, await this.take(table, claim, document._id, (path) => fields.get(path)));
    // Only a pipeline passes the validator. No document matches, so one that has the key makes it a duplicate.
    await this.set(table, { _id: document._id, _tidemark_none: { $exists: true } }, fields, true);
    return filled;
  }

  async insertOnce(name: string, table: Table, row: Row): Promise<Filled | undefined> {
    return (await this.find(table, { _id: { $eq: idOf(table, row) } })) ? undefined : this.insert(name, table, row);
  }

  async update(table: Table, key: Row, values: Row): Promise<boolean> {
    const _id = idOf(table, key);
    const fields: Fields = new Map(given(table, values).flatMap((c) => fieldsOf(c, values[c.name])));
    const claims = table.claims.filter((claim) => [...claim.fields, ...claim.present, ...claim.absent].some((path) => fields.has(path)));
    if (claims.length === 0) {
      const $set = Object.fromEntries(fields);
      return (await this.rows(table).updateOne({ _id: { $eq: _id } } as Document, { $set }, { session: this.session })).matchedCount > 0;
    }
    const old = await this.find(table, { _id: { $eq: _id } });
    if (!old) return false;
    const at = (path: string) => (fields.has(path) ? fields.get(path) : path.split(".").reduce((outer, name) => outer?.[name], old));
    for (const claim of claims) fields.set(claim.receipt, await this.take(table, claim, _id, at));
    await this.set(table, { _id }, fields, false);
    return true;
  }

  private async set(table: Table, filter: Document, fields: Fields, upsert: boolean): Promise<void> {
    const literals = [...fields].filter(([path]) => !/^_id($|\.)/.test(path)).map(([path, value]) => [path, { $literal: value }]);
    const blank = { input: "$$ROOT", field: "_tidemark_blank.ts", value: new Timestamp(0n) };
    const pipeline = [{ $set: Object.fromEntries(literals) }, { $replaceWith: { $setField: blank } }];
    await this.rows(table).updateOne(filter, pipeline, { session: this.session, upsert });
  }

  /** Takes a document's claim, and returns its receipt. That is null if the rule does not cover it. */
  private async take(table: Table, claim: Claim, id: unknown, at: (path: string) => unknown): Promise<unknown> {
    if (claim.present.some((path) => at(path) == null) || claim.absent.some((path) => at(path) != null)) return null;
    const parts = claim.fields.map((path) => at(path) ?? null);
    const value = parts.length === 1 ? parts[0] : { ...parts };
    const claims = this.db.collection<Document & { _id: never }>(claim.collection);
    const { session } = this;
    if (!(await claims.findOne({ _id: { _tidemark_complete: randomInt(256) } } as Document, { session }))) {
      throw new Unavailable(`the claims of ${claim.rule} are being filled in`);
    }
    const take: Document = { $set: { owner: id }, $inc: { takes: 1 } };
    const old = await claims.findOneAndUpdate({ _id: { $eq: value } } as Document, take, { session, upsert: true, ...exact });
    if (old && (await this.find(table, { _id: { $eq: old.owner, $ne: id }, [claim.receipt]: [old.owner, value] }))) {
      this.taken = new ValueTaken(`another row has the value under ${claim.rule}`);
      throw this.taken;
    }
    return [id, value];
  }

  async commit(): Promise<void> {
    if (this.taken) throw this.taken;
    await this.session.commitTransaction({ timeoutMS: stepMs });
  }

  async fail(error: unknown, committing: boolean): Promise<"stop" | "retry" | "unknown"> {
    if (error instanceof MongoError && error.hasErrorLabel("TransientTransactionError")) return "retry";
    if (committing && !this.taken) return "unknown";
    const lost = [Unavailable, MongoNetworkError, MongoOperationTimeoutError, MongoServerSelectionError].some(
      (type) => error instanceof type,
    );
    return lost || (error instanceof MongoError && passing.has(Number(error.code))) ? "retry" : "stop";
  }

  /** The driver aborts the transaction, unless its commit has been sent. */
  async end(): Promise<void> {
    await this.session.endSession({ timeoutMS: stepMs }).catch(() => {});
  }
}
