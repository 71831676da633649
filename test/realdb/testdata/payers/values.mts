// Writes what writeValuesInGo does, in the forms that Node.js has for them.
import { MongoClient } from "mongodb";
import pg from "pg";
import { type Row, Tidemark, TidemarkError } from "tidemark-client";
import { models } from "./models.mjs";

const [gateway, postgres, mongodb, scratch] = process.argv.slice(2) as [string, string, string, string?];
const [pool, mongo] = [new pg.Pool({ connectionString: postgres }), new MongoClient(mongodb)];
const db = new Tidemark({ gateways: [gateway], postgres: pool, mongodb: mongo.db(scratch), rehearsal: !!scratch, models, timeoutMs: 600_000 });
const [client, fine, date] = ["node", "2027-01-05T14:00:00.123456+02:00", new Date("2027-01-05T02:00:00.623Z")];

const samples: Row[] = [
  { at: fine, local: fine, day: fine, coarse: fine, times: [fine, date] },
  { at: date, local: date, day: date, coarse: date },
  { at: "1969-12-31 23:59:59.9995", local: "2027-01-05 12:00", day: "2027-01-05" },
  { amount: 0.1 + 0.2, ratio: 0.1 },
  { amount: "-1.005" },
  { amount: -1e-7 },
  { details: { "a.b": 1, $c: [{ "%2E": 2, "%20": 3 }] }, plain: { a: 1 }, notes: [{ a: 1 }, "b"] },
];
for (const [n, sample] of samples.entries()) {
  await db.transaction({ tables: ["samples"] }, (tx) => tx.insert("samples", { client, n, side: tx.side, ...sample }));
}
for (const unfit of [{ at: "soon" }, { day: "2027-02-30" }, { ratio: "some" }, { n: "" }]) {
  const row = { client, n: -1, side: "", ...unfit };
  const refusal = await db.transaction({ tables: ["samples"] }, (tx) => tx.insert("samples", row)).catch((error) => error);
  if (!(refusal instanceof TidemarkError)) throw new Error(`${JSON.stringify(unfit)} was not refused by the client`);
}

const keys = { events: { client, at: fine, amount: 1.005, code: "ab" }, instants: { at: "2027-01-05T12:00:00.000001Z" } };
for (const [table, row] of Object.entries(keys)) {
  await db.transaction({ tables: [], once: { table, row } }, async () => {});
  await db.transaction({ tables: [table] }, async (tx) => {
    await tx.update(table, { ...row, amount: "1.01" }, { side: tx.side });
    await tx.update(table, { ...row, amount: "1.005" }, { side: table === "events" ? "rounded" : tx.side });
  });
}
await Promise.all([pool.end(), mongo.close()]);
