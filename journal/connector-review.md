# The PostgreSQL and MongoDB connectors against their servers

Both connectors passed the conformance suite, which runs on servers with default settings and tidy URLs. So each was read
again, line by line, against the contract in `internal/core/side`. Doubts about a driver were settled in its source (pgx 5.14.1, the
MongoDB Go driver 2.11.0). Doubts about a server were settled by a test on it (PostgreSQL 15 and 18, MongoDB 8.3 as a replica set
and with two shards). Every row of the next two tables is a test that failed before its fix.

## PostgreSQL

| Mismatch | What the test saw | Fix |
|---|---|---|
| The server ignores the case of setting names. The driver keeps them in a map, so the URL's `timezone` (or `PGTZ`) and the pinned `TimeZone` were both sent, in any order | **8 of 24 replayed timestamps were wrong**, with no error | Pinning removes every other spelling |
| Only a trigger stopped writes, and an owner may disable it. Fixture loaders and `pg_restore --disable-triggers` do | An insert into a closed table succeeded | Closing revokes the rights to write as well |
| The same during a freeze, or through a new partition: the write lands after the drain | The close succeeded | The freeze notes each trigger's version, and the close fails if one differs |
| `setval` leaves the values that other sessions have cached | A duplicate key on the first insert after a rollback | The seal runs `ALTER SEQUENCE`, whose new file empties every cache |
| `transaction_timeout` (17 and later) on the role was not overridden | `Prepare` was killed while its slot waited | Turned off on every connection, the log's too |
| A URL with several hosts connects to the first, standby or not | Scans failed with "recovery is in progress" | Every connection must reach the primary |
| A slot's failover flag was set and never cleared. After a promotion it stays on, though the new primary may let readers pass its own standbys | The flag stayed on | Opening the log sets it either way |
| The driver ends the password at the first `@` or `/` | The rest of the password was in the error | Such a URL is refused before it is parsed |
| A trigger may raise any code | The gateway's error quoted the row, and asked for a retry | Whatever a function raises is a refusal, unless its class is 40 |
| `quote_all_identifiers` changes the names that types are refused by | A `regclass` column was accepted | Pinned |
| A `TRUNCATE` and an `ADD COLUMN`, however far apart, looked like a rewrite | The revision changed, which costs a copy | A change to the file alone or the columns alone becomes the new baseline |

The rights to read and write go in the same statement. Closing 900 tables took 123 and 83 ms before, and 105 and 120 ms after
(five switches a run, on a shared and heavily loaded machine), so the difference is within the noise.

A second pass closed what the first had left, and tried more of what an operator's database may hold.

| Mismatch | What a test saw before the fix | Fix |
|---|---|---|
| `finish` and `abort` left the migration's id in a role setting | The setting | [None is needed](postgres-fence.md#a-late-start-with-no-trace) |
| A standby keeps its copy of a failover slot after `synchronized_standby_slots` is cleared | The log opened on a promoted server that lacked a commit already read | The state records the timeline. After a promotion, the farthest cursor must be within it |
| An owner may disable the trigger and grant itself rights | The trigger was disabled | Event triggers refuse that, where the migration's user is a superuser |
| A publication `FOR ALL TABLES` takes in Tidemark's tables, and some had no replica identity | **No switch could start** | They have one |
| A published table that loses its key refuses updates | The application's `UPDATE` failed | It is taken out of the publication |
| A detached partition keeps its trigger | It was fenced, though not migrated | The trigger is dropped |
| A replica identity's index may have a finer collation than its column | The table was accepted, though a scan could pass over keys | Refused |
| An `oid` column may stand for a large object | Nothing said that those stay behind | `check` warns |

## MongoDB

| Mismatch | Why it matters | Fix |
|---|---|---|
| An empty collection that was sharded on another key was accepted | `_id` is then unique only within a shard, and the discard rule rests on it | Refused |
| A collection of an aborted migration was trusted by name, even if made again with a collation | Two keys become one document | Kind, cap and collation are always checked |
| A collection with a validator was accepted | It can refuse a marker | Refused |
| `timeoutMS` in the URL applied to every command | A long `collMod` or `shardCollection` never ended | Ignored |
| The manual's script to lift the fence failed in mongosh 2.12: `db.getRoles()` is no array | It left the fence's roles, and dropped their record | Corrected. A test types both scripts into mongosh, where that is installed |
| `finish` left a collection with one document | Operators should find only their own | Dropped; see below |
| The fence ended a user's sessions in every database | Cursors and transactions that have nothing to do with the migration were killed | `check` refuses a user who works in another database; see below |
| A collection's shard key is read with `$listClusterCatalog`, whose output MongoDB does not promise to keep | A changed output would have passed for "not sharded" | Anything but a clear answer is refused |
| A session's id is set through bytes that the driver hands out | A driver that copied them would have had our own writes taken for foreign ones | Each transaction reads the id back, and fails by name; see below |

The last document refused a late `Prepare`, which would lock the application out of its live database. Rows refuse it too, but a
caller that had checked for rows and then paused would miss them. So `Prepare` makes the collection, notes its UUID, checks, and
inserts its state under that UUID; a finish in between has dropped the collection, and the insert fails. Revisions start at random,
so that a late compare-and-set cannot match a later state. If every migrated collection is empty, nothing else could refuse, and
the document stays. The conformance suite is unchanged. One case is given up: the list of earlier migrations goes with the
collection, so a `Prepare` that sleeps through an abort, another migration and its finish is refused only if its own tables hold rows.

No kill command takes a database, and an idle transaction does not show which ones it has touched. Killing only listed sessions is no proof, since a listing can miss one.
An exclusive lock on each collection would be one, but took 15 s for 900 on two shards. So the application needs a user for the migrated database alone.

The driver has no supported way to name a session. The others that we found were its package `x/mongo/driver/session`, which it marks as not to be used, and a second
MongoDB user for the gateway, which would hide foreign writes made with Tidemark's own. So the id is still overwritten, under that check.

## Doubts that came to nothing

- A `LATIN1` database gives UTF-8 through the scan and the log, and names a row that it cannot store.
- `w=0`, `readPreference=secondary` and `readConcernLevel=available` in the URL are overridden. A standalone server is refused.
- pgx does not call an error safe to retry once `COMMIT` has been sent, and the MongoDB driver leaves values out of URL errors (both read in the source).

## Three tests that had been changed

- The failover test's `CHECKPOINT` only brings about the synced slot. Its assertions are as they were.
- The fence test ignores the migration's own grant while the migration runs, and compares every grant after it. That is as strict.
- `TestLostHotAddIsCaught` lost only a key's last add. It now also loses one that 199 more writes follow; the checker catches both.

## Left as it is

- **An owner who both disables the trigger and grants itself rights** can write, if the migration's user is no superuser. PostgreSQL lets nobody else make
  an event trigger. The write is reported as drift.
