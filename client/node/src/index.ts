import { setTimeout as sleep } from "node:timers/promises";
import type { ClientSession, Db } from "mongodb";
import type { Pool, PoolClient } from "pg";
import { OutcomeUnknown, TidemarkError, Unavailable } from "./errors.js";
import { Gateways, type Router, type Side } from "./gateways.js";
import { checkUpdate, type Filled, keyOf, type Models, type Row, type Table } from "./models.js";
import { Rehearsal } from "./rehearsal.js";
import { Present, stepMs } from "./shards.js";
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

/** Keeps one write's statements from coming between another's. MongoDB takes one at a time, and a claim counts only once its row is there. */
class Turns {
  last: Promise<unknown> = Promise.resolve();

  take<T>(write: () => Promise<T>): Promise<T> {
    const result = this.last.then(write);
    this.last = result.catch(() => {});
    return result;
  }
}

/** Runs transactions on whichever side is live. The caller closes the pool and the MongoDB client. */
export class Tidemark {
  private readonly gateways: Router;
  private readonly present: Present;
  private readonly timeoutMs: number;

  constructor(private readonly config: Config) {
    if (config.models.format !== 2) throw new TidemarkError("the models are of another release than this client, so make them again");
    if (config.models.gatewayFence) throw new TidemarkError("with `fence: gateway`, transactions must go through the gateway");
    if ((config.gateways.length === 0 && !config.rehearsal) || !config.gateways.every((url) => /^https?:\/\//.test(url))) {
      throw new TidemarkError("gateways takes http or https URLs");
    }
    this.gateways = config.rehearsal
      ? new Rehearsal(config.mongodb)
      : new Gateways(config.gateways, config.token ?? process.env.TIDEMARK_TOKEN ?? "", config.fetch ?? fetch);
    this.present = new Present(config.mongodb);
    this.timeoutMs = config.timeoutMs ?? 30_000;
    config.postgres.on("error", () => {}); // A switch may end an idle connection, which would otherwise end the process.
  }

  /** Runs work in a transaction, and again after a switch, a conflict or a failover. So work must have no other effect. */
  async transaction<T>(options: Options, work: (tx: Transaction) => Promise<T>): Promise<Result<T>> {
    const once = options.once && { table: options.once.table, row: settle(this.table(options.once.table), options.once.row) };
    const tables = once ? [...new Set([...options.tables, once.table])] : options.tables;
    const used = tables.map((name) => this.table(name));
    if (once) keyOf(this.table(once.table), once.row);
    const deadline = performance.now() + this.timeoutMs;
    let inDoubt = false;
    let patienceMs = stepMs;
    for (let tries = 0; ; await pause(tries++)) {
      let attempt: SourceTry | TargetTry | undefined;
      let committing = false;
      const began = performance.now();
      try {
        const { side, expired } = await this.gateways.side(tables, tries > 0);
        const { postgres, mongodb } = this.config;
        const own = side === "source" ? new SourceTry(postgres, used) : new TargetTry(mongodb, used, this.gateways, this.present);
        attempt = own;
        await own.begin(expired);
        const result = await own.run<Result<T>>(async () => {
          const filled = once ? await own.insertOnce(once.table, this.table(once.table), once.row) : {};
          if (!filled) return { side, repeated: true };
          if (attempt !== own) throw new TidemarkError("the transaction has ended"); // It has been given up meanwhile.
          inDoubt = false; // No earlier try has committed, or can now.
          const turns = new Turns();
          const value = await work(this.open(own, tables, filled, turns));
          await turns.last;
          return { side, repeated: false, value };
        }, patienceMs);
        // After a rollback without the target, only the route keeps this from a healthy shard.
        if (side === "target" && (await this.gateways.side(tables, false)).side !== side) throw new Unavailable("the route has changed");
        committing = true;
        await own.commit();
        await own.end();
        return result;
      } catch (error) {
        let verdict = (await attempt?.fail(error, committing)) ?? (error instanceof Unavailable ? "retry" : "stop");
        await attempt?.end();
        if (verdict === "stop" && attempt && (await this.hasLeft(attempt.side, tables))) verdict = "retry";
        attempt = undefined;
        // Either a server is frozen, or the work is long.
        if (performance.now() - began > 0.9 * stepMs) patienceMs = Math.max(stepMs, this.timeoutMs);
        inDoubt ||= verdict === "unknown" && !options.repeatable;
        if (verdict === "stop" || (inDoubt && !once) || performance.now() > deadline) {
          throw inDoubt ? new OutcomeUnknown("the transaction may or may not have committed", { cause: error }) : error;
        }
      }
    }
  }

  /** A side that has been left fails in many ways. */
  private hasLeft(side: Side, tables: string[]): Promise<boolean> {
    return this.gateways.side(tables, true).then(
      (now) => now.side !== side,
      () => false,
    );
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

  private open(attempt: SourceTry | TargetTry, tables: string[], filled: Filled, turns: Turns): Transaction {
    return {
      ...(attempt instanceof SourceTry
        ? { side: "source", sql: attempt.sql }
        : { side: "target", db: attempt.db, session: attempt.session }),
      filled,
      insert: async (name, row) => {
        const table = this.table(name, tables);
        const settled = settle(table, row);
        return turns.take(() => attempt.insert(name, table, settled));
      },
      update: async (name, key, values) => {
        const table = this.table(name, tables);
        checkUpdate(table, values);
        const [sought, settled] = [settleKey(table, key), settle(table, values)];
        return turns.take(() => attempt.update(table, sought, settled));
      },
    };
  }
}
