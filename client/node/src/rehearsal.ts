import type { Db } from "mongodb";
import { TidemarkError } from "./errors.js";
import type { Router, Way } from "./gateways.js";

/** Stands in for the gateways in the scratch database of `tidemark rehearse`, which has counters of its own. */
export class Rehearsal implements Router {
  private open = false;

  constructor(private readonly db: Db) {}

  private get mark() {
    return this.db.collection<{ _id: string; open?: boolean; last: bigint }>("_tidemark.rehearsal");
  }

  async side(): Promise<Way> {
    this.open ||= (await this.mark.findOne({ _id: "rehearsal", open: true })) !== null;
    if (!this.open) throw new TidemarkError(`the database ${this.db.databaseName} has no rehearsal`);
    return { side: "target", expired: false };
  }

  async number(_table: string, sequence: string): Promise<bigint> {
    const options = { returnDocument: "after", useBigInt64: true, promoteLongs: true, promoteValues: true } as const;
    const counter = await this.mark.findOneAndUpdate(
      { _id: `sequence ${sequence}` },
      [{ $set: { last: { $add: ["$last", "$step"] } } }],
      options,
    );
    if (!counter) throw new TidemarkError(`the rehearsal has no sequence ${sequence}`);
    return counter.last;
  }
}
