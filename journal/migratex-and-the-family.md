# MigrateX and the family

Before designing Tidemark we asked what stops existing tools from moving a busy ledger: 48 TB, 80,000 writes a
second, 30% of them on a few keys, and a way back afterwards.

Every figure here was measured before this code was written, on a shared VM whose speed drifted by up to 2x. The
ratios are worth more than the numbers, and none is a measurement of Tidemark. Figures marked "published" come from
a project's own docs or posts and were not reproduced.

## What limits MigrateX

We ran L3shan-sv/MigrateX at commit bfd818e against MySQL 8.0. It is one process with a mutex, so the lock is the
obvious suspect. It is the wrong one.

| Suspect | Evidence | Verdict |
|---|---|---|
| The mutex | Under 0.25 ms in a whole run | No |
| Too few threads | One table copied at about 1,100 rows/s with 1 thread, and with 16 | No table is split, so threads do not help |
| An INSERT, a round trip and a durable commit for each row | 98% of the time | **The bottleneck** |
| Python's interpreter lock | With batching added, 19,000 to 26,000 rows/s | The next limit |

Its answers matter more than its speed. Nothing orders the copy against live changes. We made 655 changes during a
copy of 8,000 rows: 263 rows ended stale, 59 deleted rows came back, and no error was reported. Its Merkle check and
its rollback are stubs, so neither would have noticed or undone that.

Three things follow for Tidemark. Rows move in batches, and a table is split among workers. A copied row must lose
to any later change, a delete included. Proof reads stored content back. Beating MigrateX's speed would show
nothing, so it is not our baseline.

## The others

| Tool | Where it stops, for this job | What Tidemark takes |
|---|---|---|
| DBLog, Debezium | One process reads one chunk at a time | Watermarks around a chunk; repair by reading chosen keys again |
| Flink CDC | Replay waits for the whole copy, and the coordinator keeps a list of all chunks | Parallel chunks, with no marker written to the source |
| Vitess | A stream has one table and one applier at a time; its diff rereads everything | The position committed with the rows; the order of a switch; the reverse stream; throttling; the verbs |
| Ghostferry | It locks source rows and has no way back | Reading the target's log for writes that are not ours |
| TiDB DM | About 30,000 QPS a source (published) | Folding a key's changes into one; checks driven by the log |
| PeerDB, pgcopydb | One snapshot is held for the whole copy, and there is no fence | Checks before the start |
| mongosync and its verifier | Hot ids are listed by hand; 500 MB of memory a million documents and about 15,000 writes/s verified (published) | Unique indexes enforced late; rechecks driven by both logs |
| Stripe DocDB | Closed, and MongoDB to MongoDB only | A gate that the store itself enforces; loads in key order |
| MongoDB Relational Migrator | 21 GB/h (published), and no change capture since 1.15 | The words for mapping rules |
| dsync | No watermarks, and we found no fence | The speed to beat |

We found no tool that has all four of row-to-document mapping, a fence in the store, a way back and live proof.

## The baseline

PostgreSQL 18 to MongoDB 8, with the servers and the tool sharing 13 cores. Ranges cover three runs.

| Tool | 300 B rows a second | 15 KB rows, MB/s | Backlog, changes a second |
|---|---|---|---|
| dsync 0a071d9, tuned | 125,000 to 155,000 (best seen 207,000) | 404 to 503 | 22,000 to 24,000 (best seen 34,000) |
| psql into mongoimport, 8 pipes | 133,000 to 145,000 | 251 to 278 | none |
| Bento, in runs of 15 s | 63,000 to 68,000 | 304 to 360 | none |

Even the fastest drains changes at under half the rate at which our ledger makes them, so it would never catch
up. With default settings it also removed an unchanged TOAST column in 100 of 100 updates, dropped microseconds and
rounded large integers in jsonb. That is why the conformance suite sends partial rows and extreme values through
the sides.

## Obvious designs that the measurements ruled out

- **A position in each document, to make replay repeatable.** On a MongoDB replica set that gave 47,000 to 51,000
  writes a second. Replacing documents in a transaction with one cursor gave 187,000 to 205,000, and leaves them
  clean. So each lane has a cursor.
- **Replaying every version of a key.** One document took 15,000 to 16,000 writes a second, and the hot keys get
  24,000. So a lane coalesces, unless a table asks for every version.
- **Reading PostgreSQL's log one message at a time.** That gave 37,000 to 44,000 changes a second. Waiting 2 ms and
  then reading all that had come gave 112,000 to 117,000. The log is the serial limit, not the copy: binary COPY gave
  5.7 to 7.4 million rows a second on eight connections.
- **One snapshot for the copy.** This one is arithmetic: at 80,000 transactions a second, PostgreSQL uses 2^31
  transaction ids in 7.5 hours. So chunks are short reads between watermarks.
