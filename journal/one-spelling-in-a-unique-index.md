# A value in a unique index has one spelling, and a validator keeps it for good

## Problem

The mapping reads several documents as one row: a `char(n)` with or without its blanks, a date beside a companion that no longer counts, `1E+39` and its forty digits as a string.
An index compares what is written, so it took such duplicates. The manual listed five kinds. A second look found more: `{date, micros}` in place of a date, a companion that adds nothing,
and every column mapped `as: string`, where `07` reads as `7`.

## Options

| Option | Why not |
|---|---|
| Count those rules as lost | `UNIQUE (account, created_at)` is common, and would need `accept_lost` although ordinary writes keep it |
| Index the date alone | It refuses two rows of the source that differ only in their microseconds |
| Read the other spellings as fitting no row | The duplicate is then already acknowledged, and a rollback is blocked over a row that PostgreSQL could hold |
| Refuse them until `finish` | The rule would vanish just when PostgreSQL stops being there to notice |
| **Refuse them for as long as the index stands** | Chosen |

Only the columns that a rule compares are held to this. `WHERE deleted_at IS NULL`, the commonest condition, looks at no companion, so it asks for nothing.

Some rows have no spelling that the index judges rightly: `1.000…` with 40 zeros equals 1 and has to be a string. Where a type allows such values, the build of the index also
sets that part of the validator against replay, and then looks through the collection once. It does the same for every spelling if the application may have written there before the index came.

## A validator can crash MongoDB

The first version was one `$expr`. On 8.3.7 the first insert that reached its `$toLong` ended `mongod` with a segmentation fault, three times of three. With that operator gone it did not.
The filters now use the query language wherever it will do, and the two expressions that remain use only arithmetic and comparisons. `TestNoSpellingGetsADuplicatePastAUniqueIndex` takes each through an accepted and a refused write.
