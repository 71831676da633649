// Makes the calls that it reads, a line each, as callInGo does.
import { createInterface } from "node:readline";
import { MongoClient } from "mongodb";
import pg from "pg";
import { type Row, Tidemark, TidemarkError, type Transaction, ValueTaken } from "tidemark-client";
import { models } from "./models.mjs";

type Step = { do: "insert" | "update" | "hold" | "straggle"; table: string; key: Row; row: Row; caught?: boolean };
type Call = { tables: string[]; once?: { table: string; row: Row }; steps?: Step[]; together?: boolean };

const [gateway, postgres, mongodb] = process.argv.slice(2) as [string, string, string];
const [pool, mongo] = [new pg.Pool({ connectionString: postgres }), new MongoClient(mongodb, { promoteBuffers: true })];
const db = new Tidemark({ gateways: [gateway], postgres: pool, mongodb: mongo.db(), models, timeoutMs: 120_000 });
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

const typed = (_: string, value: any) => (value?.$time ? new Date(value.$time) : value?.$bytes ? Buffer.from(value.$bytes, "hex") : value);

let stragglers: Promise<unknown> | undefined;

/** Fails while two other parts of the work go on writing a row. Only this language has such a step. */
async function straggle(tx: Transaction, { table, key, row }: Step): Promise<void> {
  const raw = () =>
    tx.side === "source"
      ? tx.sql.query(`UPDATE ${table} SET words = $1`, [row.words])
      : tx.db.collection(table).updateMany({}, { $set: row }, { session: tx.session });
  const again = async (write: () => Promise<unknown>) => {
    for (let n = 0; n < 50; n++) await write();
  };
  stragglers = Promise.allSettled([again(raw), again(() => tx.update(table, key, row))]);
  throw new TidemarkError("one part has failed");
}

async function make(call: Call): Promise<string> {
  let held: Promise<unknown> | undefined;
  const work = async (tx: Transaction) => {
    let found = true;
    const take = async (step: Step) => {
      if (step.do === "insert") await tx.insert(step.table, step.row).catch((error) => step.caught || Promise.reject(error));
      else if (step.do === "update") found = await tx.update(step.table, step.key, step.row);
      else if (step.do === "straggle") await straggle(tx, step);
      else await (held ??= (console.log("holding"), lines.next()));
    };
    if (call.together) await Promise.all(call.steps!.map(take));
    else for (const step of call.steps ?? []) await take(step);
    return found;
  };
  try {
    const { side, repeated, value } = await db.transaction(call, work);
    return `${repeated ? "repeated" : value ? "done" : "absent"} on the ${side}`;
  } catch (error) {
    await stragglers;
    return `${error instanceof ValueTaken ? "taken" : error instanceof TidemarkError ? "refused" : "failed"}: ${JSON.stringify(String(error))}`;
  }
}

for (let line = await lines.next(); !line.done; line = await lines.next()) console.log(await make(JSON.parse(line.value, typed)));
await Promise.all([pool.end(), mongo.close()]);
