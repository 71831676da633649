# Under writers that never stop, two waves first went wrong in three ways, and now match their record

[The first trial](two-waves-from-the-manual.md) had one client, which made each change between its writes, and sent those around a rollback through the gateway.
This one kept six writers on plain drivers throughout. A model that had written none of the code ran it first from the README and docs/ alone, then mended what it found, and ran it again.

## The trial

| | |
|---|---|
| Schema | Lago's `db/structure.sql` (getlago/lago-api at `1b1c24a`), fetched for the trial and not in this repository. It has 137 tables. `pg_partman` was left out, `enriched_events` got the key that `check` advised, `versions` got two more columns, and three views that stood in the way of a widening were dropped |
| Rows | 47,000 generated ones, in every table, with their foreign keys and checks |
| Source | PostgreSQL 18, with the [stand-ins for RDS's roles](../docs/postgres.md#privileges) |
| Target | MongoDB 8.3, two shards of three members. Once with `fence: gateway` and only [Atlas's built-in roles](../docs/mongodb.md#managed-services), and once with the default fence |
| Waves | 7 tables, which are rolled back, cut over again and finished. Then 130, which are rolled back. Foreign keys allow no even split |
| Left out | `customers.tax_identification_number` |
| Writers | Inserts, updates and deletes on all tables, through pgx and MongoDB's Go driver, as `/v1/route` says. An insert omits a quarter of the columns that may be omitted. They pause only for the dumps |
| Their record | Another PostgreSQL server. Each write is made there first, and committed only once the live side has acknowledged it. It gets the same changes of schema |

Five tables each took these changes, a second apart: a plain and a unique index made and dropped, concurrently; two columns added with constant defaults; `NOT NULL` dropped and set; an integer, a `varchar` and a `numeric` widened;
a column dropped and one renamed. That was before and after each wave's cutover, and once during the second wave's copy. In the first wave a partition was made with `LIKE` and attached, before the cutover and after, and then written to.

## What the manual alone led to

At `9806f10`:

| What happened | Now |
|---|---|
| A column was added with a default, and an integer widened a few seconds later. After the cutover that gave over 6,700 mismatched keys, and **the way back wrote null over the default in 305 rows** | [The value is read from the rows](columns-that-change.md#what-old-rows-got-for-a-new-column) |
| A column was added with `now()` after the cutover. **A row that was written in the next seconds got another time on the source** | Replay waits until the column is followed |
| With `fence: gateway`, **17 acknowledged writes were lost in one rollback**. The manual said that this would happen, and the proof listed them, but it gave plain drivers no way | [They can check the fence themselves](waves-and-the-gateway-as-fence.md#the-gateway-as-the-fence) |
| Changes during the second wave's copy started that table again, twice | [The copy goes on](columns-that-change.md#a-change-during-the-tables-copy) |
| `CREATE TABLE … (LIKE parent)` was denied after the cutover | The owner keeps `SELECT` on a partitioned table, which `COPY … TO` refuses anyway up to PostgreSQL 18 |
| `check` printed the same 130 missing tables for each of five foreign keys | It prints them once |
| The page's way on for a refused document left out `set-aside` | It names it |
| The manual said that a default such as `now()` copies the table again, which it did not | It is corrected |

## The last runs

| | Atlas's roles, at `1a51871` | The default fence, at `6b4b750` |
|---|---|---|
| Writes acknowledged by PostgreSQL, and by MongoDB | 37,400 and 10,958 | 39,903 and 15,504 |
| Tables written to on each side | 137 | 137 |
| Writes that were refused for good, or missed their row | None | None |
| Longest wait of a write, over five switches | 0.97 s | 0.44 s |
| Halts, second copies, foreign writes | None | None |
| Rows that differ from the record after the first rollback | None | None |
| The same after the second | 0 of 53,047 | 0 of 55,084 |
| Documents that differ from the record, in both waves | 0 of 63,377 | 0 of 65,961 |
| Tax numbers on the target, and kept on the source | 0 and 1,411 | 0 and 1,313 |

The machine was shared, with a load of 50 to 160 on 32 cores. An earlier run with Atlas's roles also matched, and its longest wait was 2.2 s. One altered value in the record made each comparison fail.

The validator refused an ObjectId for `_id`, a field `__v`, and the double 19.99 for a `numeric(12,2)`. A document without that column came back with its default.
A date within `jsonb` got through and blocked the rollback, by key and cause, until it was set aside. The first wave's collections had no validator after `finish`, and its old tables stayed closed during the second.

## From the manual alone, again

Another model then ran the trial at `22fa028`, from the README and docs/ only. It took over the schema, the rows and the writers' record, and wrote the grants, the files, the retries and the check of the fence itself.
With the stand-ins for RDS and Atlas and waves of 3 and 134 tables, it made each change of schema before and after a cutover, and switched six times, with a longest pause of 1.8 s.
All 50,003 acknowledged writes were where the record expected, after the last rollback and after `finish`. It asked for five more sentences in the manual, which has them now.

## What is left

- Neither RDS nor Atlas was used, and the trial's own programs are not in this repository. `test/realdb` has a test for each of the first five faults.
- `check` estimated 14 s until 130 small tables were ready, and they took 110 s on this busy machine. Where the time went was not measured. The first `cutover` of them took up to 23 s before its pause.
- A widening hides a new column from the check that makes replay wait. If the column's default is `now()`, or is dropped, in the same few seconds after a cutover, the rows written meanwhile show as drift, which `repair` mends.
- `LIKE` a closed table that is not partitioned is still denied.
- The route does not name its migration, so an application must itself know which tables belong to the present wave.
