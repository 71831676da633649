import type { Pool, PoolClient } from "pg";
import { TidemarkError, Unavailable, ValueTaken } from "./errors.js";
import { noRoute } from "./gateways.js";
import { type Column, type Filled, keyOf, type Row, stored, type Table, type Try, type Verdict } from "./models.js";

// The fence's refusal, a conflict, a standby, a full server, a lost connection and a shutdown.
const passing = /^(42501|40001|40P01|25006|53300|08|57P)/;
// No state, a lost connection, and a server that is failing. Any other is a refusal of the commit, as a deferred trigger's can be.
const doubtful = /^($|08|40003|53|57|58|XX)/;

const quote = (column: Column) => `"${column.name.replaceAll('"', '""')}"`;
const equal = (columns: Column[], first: number) => columns.map((c, i) => `${quote(c)} = $${first + i}`);
const ignore = () => {};

function codeOf(error: unknown): string | undefined {
  if (error instanceof ValueTaken) return codeOf(error.cause);
  return error instanceof Error && "severity" in error && "code" in error ? String(error.code) : undefined;
}

/** A try on PostgreSQL. */
export class SourceTry implements Try {
  readonly side = "source";
  private connection: PoolClient | undefined;
  private broken = false;
  private over = false;
  /** Why the commit fails, if the work catches this and goes on. */
  private taken: ValueTaken | undefined;

  constructor(
    private readonly pool: Pool,
    private readonly tables: Table[],
  ) {}

  /** The connection, for as long as the work runs. */
  get sql(): PoolClient {
    const query = (...args: unknown[]) => {
      if (this.over) throw new TidemarkError("the transaction has ended");
      return Reflect.apply(this.own.query, this.own, args);
    };
    return new Proxy(this.own, { get: (connection, name) => (name === "query" ? query : Reflect.get(connection, name)) });
  }

  private get own(): PoolClient {
    if (!this.connection) throw new TidemarkError("the transaction has ended");
    return this.connection;
  }

  async run<T>(work: () => Promise<T>): Promise<T> {
    try {
      return await work();
    } finally {
      this.over = true;
    }
  }

  async begin(expired: boolean): Promise<void> {
    this.connection = await this.pool.connect();
    this.connection.on("error", ignore); // The query under way fails too.
    await this.sql.query("BEGIN");
    if (!expired) return;
    // A login that may write shows that the source is open. A reader may also read it when it is closed.
    const writable = "SELECT FROM unnest($1::text[]) t WHERE has_table_privilege(t, 'INSERT, UPDATE, DELETE')";
    if (!(await this.sql.query(writable, [this.tables.map((table) => table.sql)])).rowCount) throw new Unavailable(noRoute);
  }

  private write(statement: string, values: unknown[], sql = this.sql) {
    return sql.query(statement, values).catch((cause) => {
      if (codeOf(cause) !== "23505") throw cause;
      this.taken = new ValueTaken(`another row has the value under ${cause.constraint}`, { cause });
      throw this.taken;
    });
  }

  async insert(_name: string, table: Table, row: Row): Promise<Filled> {
    return (await this.insertWith(table, row, "")) ?? {};
  }

  async insertOnce(_name: string, table: Table, row: Row): Promise<Filled | undefined> {
    const key = keyOf(table, row);
    let failure: unknown;
    try {
      const filled = await this.insertWith(table, row, `ON CONFLICT (${key.map(quote)}) DO NOTHING`);
      if (filled) return filled;
    } catch (error) {
      if (passing.test(codeOf(error) ?? "08")) throw error;
      failure = error;
    }
    // The table's triggers have run before the key was met. They may have written, or have refused what was applied before.
    await this.sql.query("ROLLBACK AND CHAIN");
    // A commit waits for a synchronous standby only if it has logged something.
    const found = await this.sql.query(
      `SELECT pg_logical_emit_message(true, 'tidemark answer', '') FROM ${table.sql} WHERE ${equal(key, 1).join(" AND ")}`,
      key.map((c) => row[c.name]),
    );
    if (found.rowCount) return undefined;
    throw (
      failure ??
      new TidemarkError(`${table.sql} neither took the row of once nor shows its key, as if a trigger or a policy were in the way`)
    );
  }

  private async insertWith(table: Table, row: Row, clause: string): Promise<Filled | undefined> {
    const columns = stored(table, row);
    const drawn = table.columns.filter((c) => !columns.includes(c) && (c.default === "number" || c.default === "uuid"));
    const values = columns.length
      ? `(${columns.map(quote)}) OVERRIDING SYSTEM VALUE VALUES (${columns.map((_, i) => `$${i + 1}`)})`
      : "DEFAULT VALUES";
    const returning = drawn.length
      ? `RETURNING ${drawn.map((c) => `${quote(c)}${c.default === "number" ? "::int8" : ""}::text AS ${quote(c)}`)}`
      : "";
    const result = await this.write(
      `INSERT INTO ${table.sql} ${values} ${clause} ${returning}`,
      columns.map((c) => row[c.name]),
    );
    if (result.rowCount === 0) return undefined;
    return Object.fromEntries(drawn.map((c) => [c.name, c.default === "number" ? BigInt(result.rows[0][c.name]) : result.rows[0][c.name]]));
  }

  async update(table: Table, key: Row, values: Row): Promise<boolean> {
    const set = stored(table, values);
    const where = keyOf(table, key);
    const result = await this.write(`UPDATE ${table.sql} SET ${equal(set, 1)} WHERE ${equal(where, set.length + 1).join(" AND ")}`, [
      ...set.map((c) => values[c.name]),
      ...where.map((c) => key[c.name]),
    ]);
    return result.rowCount !== 0;
  }

  async commit(): Promise<void> {
    // Only a savepoint can have undone it.
    if (this.taken) await this.own.query("SELECT").catch(() => Promise.reject(this.taken));
    const { command } = await this.write("COMMIT", [], this.own);
    if (command !== "COMMIT") throw new TidemarkError("a statement failed and its error was caught, so the transaction was rolled back");
  }

  async fail(error: unknown, committing: boolean): Promise<Verdict> {
    const code = codeOf(error);
    if (!this.connection) return code === undefined || passing.test(code) ? "retry" : "stop";
    if (committing && !(error instanceof TidemarkError) && doubtful.test(code ?? "")) {
      this.broken = true;
      return "unknown";
    }
    this.broken = await this.own.query("ROLLBACK").then(
      () => code === "25006",
      () => true,
    );
    return this.broken || error instanceof Unavailable || passing.test(code ?? "") ? "retry" : "stop";
  }

  async end(): Promise<void> {
    if (!this.broken) this.connection?.off("error", ignore);
    this.connection?.release(this.broken);
    this.connection = undefined;
  }
}
