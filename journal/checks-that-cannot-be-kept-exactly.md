# Checks that a validator cannot keep exactly

## `NOT VALID`

A validator cannot tell the old rows that break such a check from new ones. It used to [list their fingerprints](a-restore-dropped-old-rows.md), which a scan found.
That left six known issues: rows that were frozen or left out of a restore until the scan ended, a mended row that could go back, a check that did not hold past 50,000 old rows,
a change of validator every 5 s, and two on the way back.

The check was on the application's list all along. So it is no longer translated, and the scan, its duty and the fingerprints are deleted. `check` prints `VALIDATE CONSTRAINT`.

- Stored plans have such checks. Read as valid ones, they would freeze the old rows until the next revision, which a halted table never gets. They are left out as the plan is decoded.
- The way back must not set a domain's old value again. It knew such a column by its translated check, and so missed the others. The column now has a flag, for any check that is not valid.
- That would have spread [the halt at a JSON domain in another schema](a-json-domain-blocked-the-rollback.md) to every such check. The value now gets its type from a cast of the whole row to the table's type, which names no domain.

## Patterns

PCRE gives up after some steps, and the validator then refuses a sound row.

**A wrong guess.** We took the limit for PCRE's default of ten million, and thought that only repeats which overlap could reach it. A test failed at 327,680 characters under `^.*a[0-9]`. Bisecting on MongoDB 8.3 gave these lengths:

| Pattern | Longest text that is decided |
|---|---|
| `^.*[0-9]` | 199,680 |
| `^[a-z]+(b\|[a-z]c)?$` | 49,920 |
| `^.*.*[0-9]` | 628 |
| `^.*.*.*[0-9]` | 103 |
| `^[a-z]++[0-9]`, and `a{1,9}a[0-9]` with no anchor | At least 11 million |

So the limit is 200,000 steps from each starting place, and one repeat that backtracks is enough. The [lazy dots](a-long-text-missed-its-pattern.md) took a step for each character too, and are deleted.

**Now.** A repeat is made possessive where nothing after it could take one of its characters. The rest gives a bound on the steps for a length. If the column's texts can be longer than 150,000 steps allow,
the check falls to the application, and the validator still keeps it for the shorter ones. Dropping it outright would have been simpler, but nearly every real text is short.
A possessive repeat takes no step, but time, which is quadratic behind another repeat. So 4,096 of its characters count as a step.

**Cost.** A usual pattern for mail addresses on a `text` column now needs a line in `accept_lost`. On a `varchar(320)` it is kept in full.
