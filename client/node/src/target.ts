import { randomInt, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import {
  type ClientSession,
  type Collection,
  type Db,
  type Document,
  MongoError,
  MongoNetworkError,
  MongoOperationTimeoutError,
  MongoServerError,
  MongoServerSelectionError,
  Timestamp,
} from "mongodb";
import { constantOf, type Fields, fieldsOf, idOf, nest, whole } from "./documents.js";
import { TidemarkError, Unavailable, ValueTaken } from "./errors.js";
import type { Router } from "./gateways.js";
import { type Claim, type Column, type Filled, given, type Row, type Table, type Try, type Verdict } from "./models.js";
import { durable, type Present, release, releaseMs, stepMs } from "./shards.js";
import { now } from "./times.js";
import { settle } from "./values.js";

// The fence's refusals, what it ends, timeouts and a failover.
const passing = new Set([13, 371, 11601, 251, 237, 43, 175, 50, 262, 6, 7, 89, 91, 133, 189, 9001, 10107, 11600, 11602, 13435, 13436]);

// Reads give each value back as it is stored, whatever the client's own settings are.
const exact = { useBigInt64: true, promoteLongs: true, promoteValues: true, promoteBuffers: false, raw: false };

const [duplicateKey, noSuchTransaction] = [11000, 251];
const ignore = () => {};

const codeOf = (error: unknown) => (error instanceof MongoError ? Number(error.code) : Number.NaN);
const isTransient = (error: unknown) => error instanceof MongoError && error.hasErrorLabel("TransientTransactionError");

function passes(error: unknown): boolean {
  const lost = [Unavailable, MongoNetworkError, MongoOperationTimeoutError, MongoServerSelectionError];
  return isTransient(error) || lost.some((type) => error instanceof type) || passing.has(codeOf(error));
}

/** A try on MongoDB. */
export class TargetTry implements Try {
  readonly side = "target";
  readonly db: Db;
  /** The session, which has ended as soon as the work has. */
  readonly session: ClientSession;
  private readonly own: ClientSession;
  private over = false;
  private silence: NodeJS.Timeout | undefined;
  /** Those of each call. */
  private readonly options: { session: ClientSession; maxTimeMS: number };
  /** The transaction may not commit after this, even if the work catches it: a claim has been taken from its holder by then. */
  private taken: unknown;
  /** An abort may not reach all of its shards. */
  private adrift = false;

  constructor(
    database: Db,
    private readonly tables: Table[],
    private readonly gateways: Router,
    private readonly present: Present,
  ) {
    this.db = database.client.db(database.databaseName);
    this.own = database.client.startSession();
    this.session = new Proxy(this.own, {
      get: (session, name) => {
        if (name !== "hasEnded") return Reflect.get(session, name);
        this.silence?.refresh(); // The driver asks before it sends a command.
        return this.over || session.hasEnded;
      },
    });
    this.options = { session: this.session, maxTimeMS: stepMs };
  }

  async begin(): Promise<void> {
    const collections = this.tables.map((table) => table.collection);
    await this.present.catchUp(this.own, collections);
    this.own.startTransaction({ readConcern: "snapshot", ...durable });
  }

  /** The driver has no limit for a call, so work that makes no further one in time is given up. */
  async run<T>(work: () => Promise<T>, patienceMs: number): Promise<T> {
    const silent = new Promise<never>((_, reject) => {
      this.silence = setTimeout(() => reject(new Unavailable(`the work has stood still for ${patienceMs} ms`)), patienceMs);
    });
    try {
      return await Promise.race([work(), silent]);
    } finally {
      clearTimeout(this.silence);
      [this.over, this.silence] = [true, undefined];
    }
  }

  /** Returns a write's result, with a duplicate as ValueTaken. */
  private written<T>(write: Promise<T>): Promise<T> {
    return write.catch((cause) => {
      if (codeOf(cause) !== duplicateKey) throw cause;
      this.taken = new ValueTaken("another row has the key or a unique value", { cause });
      throw this.taken;
    });
  }

  private rows(table: Table): Collection<Document & { _id: never }> {
    if (table.unwritable) throw new TidemarkError(`${table.sql}: ${table.unwritable}`);
    return this.db.collection(table.collection);
  }

  private find(table: Table, filter: Document): Promise<Document | null> {
    return this.rows(table).findOne(filter, { ...this.options, ...exact });
  }

  private async fill(name: string, table: Table, column: Column, filled: Filled): Promise<[string, unknown][]> {
    const made = (value: unknown) => fieldsOf(column, settle(table, { [column.name]: value })[column.name]);
    switch (column.default) {
      case undefined:
        if (column.constant) return constantOf(column.constant);
        if (column.notNull) throw new TidemarkError(`${name}.${column.name} has no default, so give its value`);
        return [[column.field, null]];
      case "now":
        return made(now(column.zone));
      case "number":
      case "uuid":
        filled[column.name] = column.sequence ? await this.gateways.number(name, column.sequence) : randomUUID();
        return made(filled[column.name]);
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
        if (value !== null || (path === c.field && !c.omitsNull)) fields.set(path, value);
      }
    }
    const document = nest(fields);
    if (table.claims.length === 0) {
      await this.written(this.rows(table).insertOne(document as never, this.options));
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
      return (await this.written(this.rows(table).updateOne({ _id: { $eq: _id } } as Document, { $set }, this.options))).matchedCount > 0;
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
    await this.written(this.rows(table).updateOne(filter, pipeline, { ...this.options, upsert }));
  }

  /** Takes a document's claim, and returns its receipt. That is null if the rule does not cover it. */
  private async take(table: Table, claim: Claim, id: unknown, at: (path: string) => unknown): Promise<unknown> {
    if (claim.present.some((path) => at(path) == null) || claim.absent.some((path) => at(path) != null)) return null;
    const parts = claim.fields.map((path) => whole(at(path) ?? null));
    const value = parts.length === 1 ? parts[0] : { ...parts };
    const claims = this.db.collection<Document & { _id: never }>(claim.collection);
    if (!(await claims.findOne({ _id: { _tidemark_complete: randomInt(256) } } as Document, this.options))) {
      throw new Unavailable(`the claims of ${claim.rule} are being filled in`);
    }
    const take: Document = { $set: { owner: id }, $inc: { takes: 1 } };
    const old = await claims.findOneAndUpdate({ _id: { $eq: value } } as Document, take, { ...this.options, upsert: true, ...exact });
    try {
      if (old && (await this.find(table, { _id: { $eq: whole(old.owner), $ne: id }, [claim.receipt]: [old.owner, value] }))) {
        throw new ValueTaken(`another row has the value under ${claim.rule}`);
      }
    } catch (error) {
      this.taken = error;
      throw error;
    }
    return [id, value];
  }

  async commit(): Promise<void> {
    if (this.taken) throw this.taken;
    await this.own.commitTransaction();
  }

  async fail(error: unknown, committing: boolean): Promise<Verdict> {
    const answered = error instanceof ValueTaken || (error instanceof MongoServerError && ![50, 262].includes(codeOf(error)));
    this.adrift = (committing && !this.taken) || (this.own.inTransaction() && !answered);
    if (this.taken instanceof ValueTaken && codeOf(error) === noSuchTransaction) return "stop"; // The duplicate has ended the transaction.
    if (committing && !this.taken && !isTransient(error)) return "unknown";
    return passes(error) ? "retry" : "stop";
  }

  /** Aborts, unless the commit has been sent. What a lost server holds up goes on in the background. */
  async end(): Promise<void> {
    const { db, own: session, tables } = this;
    const aborted = session.inTransaction() ? session.abortTransaction().catch(ignore) : undefined;
    const locked = tables.flatMap((table) => [table.collection, ...table.claims.map((claim) => claim.collection)]);
    const released = this.adrift ? Promise.resolve(aborted).then(() => release(db, session, locked, passes)) : Promise.resolve(aborted);
    released.finally(() => session.endSession()).catch(ignore);
    if (aborted) await Promise.race([aborted, sleep(releaseMs, null, { ref: false })]);
  }
}
