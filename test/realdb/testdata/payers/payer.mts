// Pays as payInGo does, with Mongoose, until its input ends.
import mongoose from "mongoose";
import pg from "pg";
import { OutcomeUnknown, Tidemark, type Transaction, ValueTaken } from "tidemark-client";
import { models, type PaymentsDocument } from "./models.mjs";

const [gateway, postgres, mongodb] = process.argv.slice(2) as [string, string, string];
const pool = new pg.Pool({ connectionString: postgres });
const connection = await mongoose.createConnection(mongodb, { autoCreate: false, autoIndex: false }).asPromise();
const Account = connection.model("accounts", new mongoose.Schema({ _id: BigInt, balance: BigInt }, { versionKey: false }));
const db = new Tidemark({ gateways: [gateway], postgres: pool, mongodb: connection.db!, models, timeoutMs: 600_000 });
const tables = ["accounts", "payments"];
const state: PaymentsDocument["state"] = "sent";

let ended = false;
process.stdin.on("end", () => (ended = true)).resume();

async function pay(id: string, n: number): Promise<string> {
  const row = { id, account: 1 + (n % 100), reference: id, fee: "0.10", details: { tags: ["a", 1.5] } };
  const work = async (tx: Transaction) => {
    if (n % 3 === 0) await tx.insert("payments", row);
    if (tx.side === "source") await tx.sql.query("UPDATE accounts SET balance = balance + 1 WHERE id = $1", [row.account]);
    else await Account.updateOne({ _id: BigInt(row.account) }, { $inc: { balance: 1n } }, { session: tx.session });
    await tx.update("payments", { id }, { reference: `$${id}`, state });
  };
  const options = n % 3 === 0 ? { tables } : { tables, once: { table: "payments", row } };
  const result = await db.transaction(options, work).catch((error) => {
    if (!(error instanceof OutcomeUnknown) || n % 3 !== 0) throw error;
  });
  if (!result) return "unknown";
  if (n % 3 === 1) {
    if (!(await db.transaction(options, work)).repeated) throw new Error(`${id} was made again`);
    const twin = (tx: Transaction) =>
      tx.insert("payments", { ...row, id: `${id}-twin`, reference: `$${id}` }).catch((error) => {
        if (!(error instanceof ValueTaken)) throw error; // The transaction must fail all the same.
      });
    const refusal = await db.transaction({ tables }, twin).catch((e) => e);
    if (!(refusal instanceof ValueTaken) && refusal.code !== "23505") throw new Error(`the twin of ${id}`, { cause: refusal });
  }
  return result.repeated ? `${result.side}-repeated` : result.side;
}

let next = 0;
async function payer(): Promise<void> {
  while (!ended) {
    const n = next++;
    console.log(`node-${n}`, await pay(`node-${n}`, n), String(await db.number("payments", "payments_number_seq")));
    await new Promise((resolve) => setTimeout(resolve, 20));
  }
}
await Promise.all([payer(), payer()]);
await Promise.all([pool.end(), connection.close()]);
