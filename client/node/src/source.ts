import type { Pool, PoolClient } from "pg";
import { TidemarkError, Unavailable } from "./errors.js";
import { type Column, type Filled, given, keyOf, type Row, type Table, type Try } from "./models.js";

// The fence's refusal, a conflict, a standby, a full server, a lost connection and a shutdown.
const passing = /^(42501|40001|40P01|25006|53300|08|57P)/;
// The server has refused the commit itself.
const refused = /^(22|23|40001|40P01|42|P0)/;

const quote = (column: Column) => `"${column.name.replaceAll('"', '""')}"`;
const codeOf = (error: unknown) => (error instanceof Error && "severity" in error && "code" in error ? String(error.code) : undefined);
const ignore = () => {};

/** A try on PostgreSQL. */
export class SourceTry implements Try {
  private connection: PoolClient | undefined;
  private broken = false;

  constructor(private readonly pool: Pool) {}

  get sql(): PoolClient {
    if (!this.connection) throw new TidemarkError("the transaction has ended");
    return this.connection;
  }

  async begin(): Promise<void> {
    this.connection = await this.pool.connect();
    this.connection.on("error", ignore); // The query under way fails too.
    await this.sql.query("BEGIN");
  }

  async insert(_name: string, table: Table, row: Row): Promise<Filled> {
    return (await this.insertWith(table, row, "")) ?? {};
  }

  async insertOnce(_name: string, table: Table, row: Row): Promise<Filled | undefined> {
    const filled = await this.insertWith(table, row, `ON CONFLICT (${keyOf(table, row).map(quote)}) DO NOTHING`);
    // A commit waits for a synchronous standby only if it has logged something.
    if (!filled) await this.sql.query("SELECT pg_logical_emit_message(true, 'tidemark answer', '')");
    return filled;
  }

  private async insertWith(table: Table, row: Row, clause: string): Promise<Filled | undefined> {
    const columns = given(table, row);
    const drawn = table.columns.filter((c) => !columns.includes(c) && (c.default === "number" || c.default === "uuid"));
    const values = columns.length
      ? `(${columns.map(quote)}) OVERRIDING SYSTEM VALUE VALUES (${columns.map((_, i) => `$${i + 1}`)})`
      : "DEFAULT VALUES";
    const returning = drawn.length ? `RETURNING ${drawn.map((c) => `${quote(c)}::text`)}` : "";
    const result = await this.sql.query(
      `INSERT INTO ${table.sql} ${values} ${clause} ${returning}`,
      columns.map((c) => row[c.name]),
    );
    if (result.rowCount === 0) return undefined;
    return Object.fromEntries(drawn.map((c) => [c.name, c.default === "number" ? BigInt(result.rows[0][c.name]) : result.rows[0][c.name]]));
  }

  async update(table: Table, key: Row, values: Row): Promise<boolean> {
    const set = given(table, values);
    const where = keyOf(table, key);
    const equal = (columns: Column[], first: number) => columns.map((c, i) => `${quote(c)} = $${first + i}`);
    const result = await this.sql.query(`UPDATE ${table.sql} SET ${equal(set, 1)} WHERE ${equal(where, set.length + 1).join(" AND ")}`, [
      ...set.map((c) => values[c.name]),
      ...where.map((c) => key[c.name]),
    ]);
    return result.rowCount !== 0;
  }

  async commit(): Promise<void> {
    const { command } = await this.sql.query("COMMIT");
    if (command !== "COMMIT") throw new TidemarkError("a statement failed and its error was caught, so the transaction was rolled back");
  }

  async fail(error: unknown, committing: boolean): Promise<"stop" | "retry" | "unknown"> {
    const code = codeOf(error);
    if (!this.connection) return code === undefined || passing.test(code) ? "retry" : "stop";
    if (committing && !(error instanceof TidemarkError) && !refused.test(code ?? "")) {
      this.broken = true;
      return "unknown";
    }
    this.broken = await this.sql.query("ROLLBACK").then(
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
