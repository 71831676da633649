import { setTimeout as sleep } from "node:timers/promises";
import type { ClientSession, Db } from "mongodb";
import type { Pool, PoolClient } from "pg";
import { OutcomeUnknown, TidemarkError, Unavailable } from "./errors.js";
import { Gateways, type Router, type Side } from "./gateways.js";
import { type Filled, given, keyOf, type Models, type Row, type Table } from "./models.js";
import { Rehearsal } from "./rehearsal.js";
import { SourceTry } from "./source.js";
import { TargetTry } from "./target.js";
import { settle, settleKey } from "./values.js";

export { OutcomeUnknown, TidemarkError, Unavailable, ValueTaken } from "./errors.js";
export type { Filled, Models, Row, Side };

export interface Config {
  gateways: string[];
  /** The default is $TIDEMARK_TOKEN. Only numbers need it. */
  token?: string;
  /** For gateways that ask for a client certificate. */
  fetch?: typeof fetch;
  postgres: Pool;
  /** With Mongoose, `connection.db`. */
  mongodb: Db;
  models: Models;
  /** For tests: `mongodb` is the scratch database of `tidemark rehearse`, and neither the gateways nor the pool is used. */
  rehearsal?: boolean;
  /** How long a call goes on trying. The default is 30 s. */
  timeoutMs?: number;
}

export interface Options {
  /** All that the transaction uses. */
  tables: string[];
  /** A row, with its whole key, that is inserted first. If that key is there, the transaction has been made before, and the work is not run. */
  once?: { table: string; row: Row };
  /** The work only reads, or does no harm if it commits twice. */
  repeatable?: boolean;
}

export type Transaction = ({ side: "source"; sql: PoolClient } | { side: "target"; db: Db; session: ClientSession }) & {
  /** What was filled in for the row of `once`. */
  filled: Filled;
  /** Inserts a row with its defaults, numbers and claims. */
  insert(table: string, row: Row): Promise<Filled>;
  /** Sets some columns outside the key, with their claims, and reports whether the row is there. */
  update(table: string, key: Row, values: Row): Promise<boolean>;
};

/** With `repeated`, an earlier try or call has committed, and what its work returned is not known. */
export type Result<T> = { side: Side } & ({ repeated: false; value: T } | { repeated: true; value?: undefined });

const pause = (tries: number) => sleep(Math.random() * Math.min(5 * 2 ** tries, 100));

/** Runs transactions on whichever side is live. The caller closes the pool and the MongoDB client. */
export class Tidemark {
  private readonly gateways: Router;
  private readonly timeoutMs: number;

  constructor(private readonly config: Config) {
    if (config.models.format !== 1) throw new TidemarkError("the models are of another release than this client");
    if (config.models.gatewayFence) throw new TidemarkError("with `fence: gateway`, transactions must go through the gateway");
    if ((config.gateways.length === 0 && !config.rehearsal) || !config.gateways.every((url) => /^https?:\/\//.test(url))) {
      throw new TidemarkError("gateways takes http or https URLs");
    }
    this.gateways = config.rehearsal
      ? new Rehearsal(config.mongodb)
      : new Gateways(config.gateways, config.token ?? process.env.TIDEMARK_TOKEN ?? "", config.fetch ?? fetch);
    this.timeoutMs = config.timeoutMs ?? 30_000;
    config.postgres.on("error", () => {}); // A switch may end an idle connection, which would otherwise end the process.
  }

  /** Runs work in a transaction, and again after a switch, a conflict or a failover. So work must have no other effect. */
  async transaction<T>(options: Options, work: (tx: Transaction) => Promise<T>): Promise<Result<T>> {
    const once = options.once && { table: options.once.table, row: settle(this.table(options.once.table), options.once.row) };
    const tables = once ? [...new Set([...options.tables, once.table])] : options.tables;
    for (const name of tables) this.table(name);
    if (once) keyOf(this.table(once.table), once.row);
    const deadline = performance.now() + this.timeoutMs;
    let inDoubt = false;
    for (let tries = 0; ; await pause(tries++)) {
      let attempt: SourceTry | TargetTry | undefined;
      let committing = false;
      try {
        const side = await this.gateways.side(tables);
        attempt = side === "source" ? new SourceTry(this.config.postgres) : new TargetTry(this.config.mongodb, this.gateways);
        await attempt.begin();
        const filled = once ? await attempt.insertOnce(once.table, this.table(once.table), once.row) : {};
        let result: Result<T> = { side, repeated: true };
        if (filled) {
          inDoubt = false; // No earlier try has committed, or can now.
          result = { side, repeated: false, value: await work(this.open(attempt, tables, filled)) };
        }
        committing = true;
        await attempt.commit();
        return result;
      } catch (error) {
        this.gateways.doubt(tables);
        const verdict = (await attempt?.fail(error, committing)) ?? (error instanceof Unavailable ? "retry" : "stop");
        inDoubt ||= verdict === "unknown" && !options.repeatable;
        if (verdict === "stop" || (inDoubt && !once) || performance.now() > deadline) {
          throw inDoubt ? new OutcomeUnknown("the transaction may or may not have committed", { cause: error }) : error;
        }
      } finally {
        await attempt?.end();
      }
    }
  }

  /** Returns the next number of a sequence that numbers a table's rows. */
  async number(table: string, sequence: string): Promise<bigint> {
    const deadline = performance.now() + this.timeoutMs;
    for (let tries = 0; ; await pause(tries++)) {
      try {
        return await this.gateways.number(table, sequence);
      } catch (error) {
        if (!(error instanceof Unavailable) || performance.now() > deadline) throw error;
      }
    }
  }

  private table(name: string, among?: string[]): Table {
    const table = Object.hasOwn(this.config.models.tables, name) && this.config.models.tables[name];
    if (!table) throw new TidemarkError(`the models have no table ${name}`);
    if (among && !among.includes(name)) throw new TidemarkError(`the transaction does not name the table ${name}`);
    return table;
  }

  private open(attempt: SourceTry | TargetTry, tables: string[], filled: Filled): Transaction {
    return {
      ...(attempt instanceof SourceTry
        ? { side: "source", sql: attempt.sql }
        : { side: "target", db: attempt.db, session: attempt.session }),
      filled,
      insert: async (name, row) => attempt.insert(name, this.table(name, tables), settle(this.table(name), row)),
      update: async (name, key, values) => {
        const table = this.table(name, tables);
        const columns = given(table, values);
        if (columns.length === 0 || columns.some((column) => column.key)) throw new TidemarkError("an update sets columns outside the key");
        return attempt.update(table, settleKey(table, key), settle(table, values));
      },
    };
  }
}
