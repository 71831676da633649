import { TidemarkError } from "./errors.js";

/** What `tidemark models --as typescript` exports. */
export interface Models {
  format: number;
  gatewayFence: boolean;
  tables: Record<string, Table>;
}

export interface Table {
  sql: string;
  collection: string;
  columns: Column[];
  claims: Claim[];
  unwritable?: string;
}

export interface Column {
  name: string;
  key?: boolean;
  field: string;
  kind: string;
  element?: string;
  /** That of its values, or of its elements. */
  type: string;
  scale?: number;
  tick?: number;
  width?: number;
  padded?: boolean;
  like?: string;
  unlike?: string;
  example?: string;
  notNull?: boolean;
  omitsNull?: boolean;
  refusal?: string;
  copy?: string;
  micros?: string;
  exact?: string;
  constant?: string;
  default?: string;
  sequence?: string;
  zone?: string;
  generated?: boolean;
  inputs?: string[];
}

export interface Claim {
  rule: string;
  collection: string;
  receipt: string;
  fields: string[];
  present: string[];
  absent: string[];
}

/** Values by the names of their columns. One that is undefined is left out. */
export type Row = Record<string, unknown>;

/** The numbers and UUIDs that an insert has filled in. */
export type Filled = Record<string, bigint | string>;

/** Returns the columns that a row gives. */
export function given(table: Table, row: Row): Column[] {
  const unknown = Object.keys(row).find((name) => !table.columns.some((column) => column.name === name));
  if (unknown !== undefined) throw new TidemarkError(`the models have no column ${unknown} in ${table.sql}`);
  return table.columns.filter((column) => row[column.name] !== undefined);
}

/** Returns those of them that PostgreSQL does not compute itself. */
export function stored(table: Table, row: Row): Column[] {
  return given(table, row).filter((column) => !column.generated);
}

export function checkUpdate(table: Table, values: Row): void {
  const set = given(table, values);
  if (stored(table, values).length === 0 || set.some((column) => column.key)) {
    throw new TidemarkError("an update sets columns outside the key, and not only generated ones");
  }
  const stale = table.columns.find((column) => !set.includes(column) && set.some(({ name }) => column.inputs?.includes(name)));
  if (stale) throw new TidemarkError(`only PostgreSQL can compute ${table.sql}.${stale.name}, so give its new value too`);
}

/** Returns the columns of the primary key, all of which the row must give. */
export function keyOf(table: Table, row: Row): Column[] {
  const key = table.columns.filter((column) => column.key);
  const lacking = key.find((column) => row[column.name] == null);
  if (lacking) throw new TidemarkError(`the key of ${table.sql} needs ${lacking.name}`);
  return key;
}

export type Verdict = "stop" | "retry" | "unknown";

/** One try at a transaction, on one side. */
export interface Try {
  /** With `expired`, no gateway has said of late that this side is live. */
  begin(expired: boolean): Promise<void>;
  insert(name: string, table: Table, row: Row): Promise<Filled>;
  /** Inserts a row unless its key is there. If it is, the commit waits until no failover can undo that row. */
  insertOnce(name: string, table: Table, row: Row): Promise<Filled | undefined>;
  update(table: Table, key: Row, values: Row): Promise<boolean>;
  /** Runs the work. A part of it that is still under way after that can use the try no more, since it would commit by itself. */
  run<T>(work: () => Promise<T>, patienceMs: number): Promise<T>;
  commit(): Promise<void>;
  /** Ends a try that has failed, and says what may follow. */
  fail(error: unknown, committing: boolean): Promise<Verdict>;
  end(): Promise<void>;
}
