# Windmill's schema, through the clients

**Question.** Can a new user take a large schema to `finish` with Mongoose and PyMongo, with no index and no retry of their own?

**Setup.** Windmill's migrations at `3bb17ece1a` (Windmill Labs) made 198 tables, partitions included, with 433 indexes and 382 policies on PostgreSQL 18. They are not in this repository.
They got 618,000 generated rows; nine tables stayed empty. MongoDB had two shards of one member. Four writers in each language ran a job: a `once` row, an insert, an `$inc` of a hot counter, a row under claims, and a row with a sequence's number in its key.
The user's code was one `transaction` call. The machine was busy with other tests.

| | First run | After the fixes |
|---|---|---|
| Acknowledged, and present once after cutover, rollback, cutover and `finish` | 19,954 of 19,954 | 18,287 of 18,287 |
| Errors that the writers saw | 0 | 0 |
| The three pauses | 0.7, 0.7, 1.1 s | 1.0, 0.7, 1.1 s |
| Longest transaction | 3.9 s | 3.4 s |
| Scans among 532 lookups, by each B-tree's first column and by all its columns | 0 | 0 |
| The job queue's sort | A scan | Its index |

38 indexes had no row to look for, and one starts with an expression, of which `check` warned.

**The estimate.** On 12 quiet cores with no throttle and no writes, `rehearse --sample-mib 32` said 23 s, 273.1 MB of documents and 178 MB on disk. The migration took 22.1 s, 273.2 MB and 167 MB (one run).
With default settings, under the writers and other load, it took 42 s and 70 s. The estimate does not claim to cover that.

## What tripped the user

**The clients wrote another row on MongoDB than on PostgreSQL.** The payments' drill had shown nothing, since its values were all plain. So 44 odd values were inserted on each side and compared after a rollback.

| Value | On MongoDB |
|---|---|
| A time with microseconds in the key of `once` | Cut to milliseconds, so **the request was applied again** after the cutover. In Node.js always, and in Python where the time is the whole key |
| A time with no zone, or a `Date` for a column with none, outside UTC | Five hours off |
| `"nonsense"` for a time, `""` for an integer, in Node.js | Stored as 1970 and 0 |
| The `jsonb` name `a%2Eb` | Came back as `a.b` |
| `0.1` for a `real`, `19.999` for `numeric(12,2)`, an object for `json` | Refused, but only after the cutover |

Sending each row to a gateway to be converted would have kept one codec, at a round trip for each write and a gateway in every payment's path. Instead the models have each column's type, scale, tick and width.
Node.js and Python settle a value before they choose a side, since what PostgreSQL makes of a time with no zone depends on its session. Go imitates pgx on MongoDB alone, and uses the copy's own code for `jsonb`.
Two of the 44 are still refused only by MongoDB: the text `"true"` for a boolean, and a `Date` for a text. Python's `1.0` in `jsonb` comes back as `1`.

**The queue's query scanned.** Our guess was that an index's directions do not matter, since one is read either way. That holds only if all its columns go one way, or the query fixes those before the turn.
`ORDER BY priority DESC, scheduled_for` had a scan and a sort. Of 33 such indexes, most serve a fixed tenant and were fine. All now keep their directions, but for unique ones.
A migration that is under way keeps its ascending indexes, since an upgrade must not start builds on a large live collection. That was tried on this schema: the history showed no change.
Nulls sort first on MongoDB, which happens to be this queue's `DESC NULLS LAST`, and is not PostgreSQL's usual order.

**The application could not be rehearsed.** Its code was all in `transaction`, which needs a gateway. A stand-in gateway in `rehearse` would have needed a port, a process that stays, and the Go client's stream.
The clients' `rehearsal` reads the mark and counters in the scratch database instead. The same writers then made 632 transactions there, and the review passed.

**The migration file.** Of 29 saved forms and some 50 typing slips none was misread in silence. An exclusion such as `“card_*”` or `card_*,` got only a warning while its tables were copied, and is now refused. Indenting with no-break spaces gave errors about fields.

## Left as it is

- A `Date` that Mongoose puts in `jsonb` is taken, and blocks a rollback. The rehearsal's review named it.
- The gateway's `insert` fills in no number on either side, and refuses a missing key in the same words on both.
- `check` prints the whole `accept_lost` as one line, here 21 kB for 33 new names, and `finish` names some 140 collections that keep a validator.
