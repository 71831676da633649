// What a transaction on a sharded cluster needs, and the driver does not do: a snapshot of the present, and no lock left behind.
import { setTimeout as sleep } from "node:timers/promises";
import { type ClientSession, type ClusterTime, type Db, type FindOptions, Timestamp } from "mongodb";
import { Unavailable } from "./errors.js";

/** How long one call to MongoDB may take. */
export const stepMs = 10_000;
/** How long a read of the present holds up the next. */
const patienceMs = 250;
/** How long each step in freeing a transaction's locks may take. */
export const releaseMs = 500;
/** How long MongoDB keeps a transaction that nobody ends. */
const lockLifeMs = 60_000;

export const durable = { readPreference: "primary", writeConcern: { w: "majority", journal: true }, maxCommitTimeMS: stepMs } as const;

const unauthorized = 13;
const ignore = () => {};

/** Reaches every shard of a collection, and no document: a timestamp sorts after any key. */
const visit = (db: Db, collection: string, options: FindOptions) =>
  db.collection(collection).findOne({}, { hint: { _id: 1 }, min: { _id: new Timestamp({ t: 1, i: 0 }) }, ...options });

/**
 * A router takes a snapshot at the latest time that it has heard of, so that may lack what another router has acknowledged.
 * A reply from each shard's true primary has the present. This driver passes a reply's time on only within its connection and its session.
 */
export class Present {
  private sharded: boolean | undefined;
  /** The latest time that a read has returned. */
  private time: ClusterTime | undefined;
  private readonly reads = new Map<string, { last?: Promise<unknown>; next?: Promise<unknown> | undefined }>();

  constructor(private readonly db: Db) {}

  /** Has the session's next snapshot hold all that has been acknowledged in the collections. */
  async catchUp(session: ClientSession, collections: string[]): Promise<void> {
    this.sharded ??= (await this.db.command({ hello: 1 })).msg === "isdbgrid";
    if (!this.sharded) return;
    const set = JSON.stringify([...collections].sort());
    const reads = this.reads.get(set) ?? {};
    this.reads.set(set, reads);
    // All who wait share a read that is yet to begin.
    reads.next ??= Promise.resolve(reads.last).then(() => {
      const read = this.readPermitted(collections);
      reads.next = undefined;
      reads.last = Promise.race([read.catch(ignore), sleep(patienceMs, null, { ref: false })]);
      return read;
    });
    await reads.next;
    if (!this.time) return;
    session.advanceClusterTime(this.time);
    session.advanceOperationTime(this.time.clusterTime); // The driver withholds the other from a connection that has heard no time yet.
  }

  /** It leaves out a collection that the login may not read, such as one that it only inserts into. */
  private async readPermitted(collections: string[]): Promise<void> {
    await this.read(collections).catch(async (error) => {
      if (Number(error.code) !== unauthorized) throw error;
      if (collections.length > 1) await Promise.all(collections.map((collection) => this.readPermitted([collection])));
    });
  }

  /** The commit shows that each answer came from a true primary. A linearizable read would too, but can wait 100 ms for the journal. */
  private async read(collections: string[]): Promise<void> {
    const session = this.db.client.startSession();
    try {
      session.startTransaction({ readConcern: "local", ...durable });
      for (const collection of collections) await visit(this.db, collection, { session, maxTimeMS: stepMs });
      await session
        .commitTransaction()
        .catch((cause) => Promise.reject(new Unavailable("the shards have not confirmed a read", { cause })));
      if (!this.time || session.clusterTime?.clusterTime.greaterThan(this.time.clusterTime)) this.time = session.clusterTime;
    } finally {
      session.endSession().catch(ignore);
    }
  }
}

/** Frees the locks of a session's last transaction. A shard drops one that it has not prepared when it meets the next, through any router. */
export async function release(db: Db, session: ClientSession, collections: string[], passes: (error: unknown) => boolean): Promise<void> {
  const deadline = performance.now() + lockLifeMs;
  const left = [...collections];
  for (let done = 0; done < left.length && performance.now() < deadline; done++) {
    const collection = left[done] as string;
    if (done >= collections.length) await sleep(releaseMs / 5, null, { ref: false });
    session.startTransaction({ readConcern: "local", readPreference: "primary" });
    await visit(db, collection, { session, maxTimeMS: releaseMs }).catch((error) => passes(error) && left.push(collection));
    await session.abortTransaction();
  }
}
