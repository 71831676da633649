# Claims are complete before the cutover, so no writer asks every shard

## The problem

A table with a primary key and one more uniqueness rule stayed on one shard, and `check` said that no fix was needed. That is the ordinary payments table.
The plan was to shard it on `_id` and keep each other rule by claims, as the manual now describes. It had two weak points.

## First weak point: when the claims are made

The plan filled them in after the cutover. Until that ended, each writer had to *look*: ask every shard for the value.

| Option | Verdict |
|---|---|
| Fill after the cutover, and look meanwhile | Not built in the product. The benchmark's driver can look, and [the figures](#measured) say what that costs. It also needs a flag in `/v1/route`, a validator on the claims that changes under load, and a new fill at each cutover |
| Replay writes the claims | Not built. Each batch would commit on every shard. A prototype that replayed two claims as tables ran at a third of the rate |
| Fill before, follow a change stream, and look for a few seconds | Not built. It keeps all of the look for the sake of seconds, and rests on the oplog |
| **Fill before, and have each batch list its rows** | Built |

What makes it work is that a stale claim is harmless. So nobody needs old values, and an insert of a claim is safe however late it comes.
A batch writes one more document, on its own shard. The leader makes the listed rows' claims and deletes the lists, and the seal does the last round. The look is gone, and a second cutover needs no second fill.

**Wrong guesses**, found on paper and then held by the model in `TestNoOrderOfCallsLosesAClaim`, which fails without each of its three rules:

- *Overwrite each listed row's claim, the newest pass winning.* Lanes run apart, so a standby can have one value in two rows for a moment. The row that is about to give it up may be written last. Such a row is now listed again.
- *A transaction is enough to take a stale claim over.* Replay writes no claim, so it does not conflict. It can give the value back to the ousted owner, whose own list then finds nothing to do. The ousted owner is now listed in that transaction.

**Cost.** The fill counts towards the time to a cutover, and the pause has one more round of reads and writes. The leader makes the listed claims and the check itself, so their values pass through one process. Only the fill runs wholly in the shards.

### The fill's roofline

CPU µs of all MongoDB processes for each claim, on two shards and four cores, with 200,000 random values, in two runs:

| Way | µs |
|---|---|
| Reading the values alone (one run) | 4.8 |
| A client's plain inserts, which is the floor | 33.7, 35.1 |
| `$merge` with `whenMatched: "fail"` | 36.4, 36.2 |
| `$merge` with `keepExisting` | 43.0, 41.8 |
| For scale: inserting the 300-byte row itself (one run) | 28.1 |

So a claim costs as much as its row, since both of its indexes are written in no order. No table with two claims can be *ready* at 90% of the rate of one with none, on a target that is bound by its cores.
`fail` is used, since its success also proves that no value had another claim. A stretch that meets one is read and mended.

A claim is written to three trees. Fewer were tried, with 120,000 values, in two runs on a busy machine. The row itself took 33.6 µs.

| Collection | µs | Why not |
|---|---|---|
| As built | 32.8, 45.8 | |
| The hashed index built afterwards | 35.8, 35.2 with the build | No clear gain |
| Clustered on `_id` | 31.2, 32.9 | No clear gain, and a list of values took 8 to 10 times as long to find by `_id` |
| Clustered, with no hashed index | 15.7, 25.0 | MongoDB balances no such collection, and nothing else finds a list quickly |

## Second weak point: a deleted document that is inserted again

Its receipt still matches, so the validator passed it, although another row may have the value by then. Saving an old copy with `replaceOne` is the same hole. A validator sees only the new document.

| Option | Verdict |
|---|---|
| A receipt that expires, by `$$NOW` | Every old document would become invalid, and MongoDB validates no update of those |
| Never free a value | PostgreSQL does, so the sides would answer differently |
| Deny `insert` | An upsert needs it too |
| **Require `Timestamp(0, 0)` in a top-level field** | Built. MongoDB puts the time there in an insert or a replacement, and not in an update by operators |

Tried on 8.3.7: `insertOne`, `replaceOne`, `bulkWrite` and `$merge` of an old document get error 121. `$inc`, a pipeline and an upsert pass, and a chunk's move keeps the field. Resharding was not tried.
Tidemark's own writes say `bypassEmptyTsReplacement`. The cost is that a driver must insert by an upsert.

A `$set` of a whole old document still passed, as an upsert or over the living row, and that is how many object mappers save. Whatever a driver can write by `$set`, such a copy can too.
So the field's name now has a dot in it, `_tidemark_blank.ts`. A `$set` takes that for a path and makes a nested field, which the validator refuses. Only `$setField` in a pipeline writes the real one.
On a deleted row, `$set`, `$setOnInsert`, a `$set` stage, `replaceOne` and `$merge` each got error 121, and `$replaceWith` got 16412.
Replay's partial updates cannot write the field either, so every document of the table has it, and a driver inserts by a pipeline even if the row holds no value.

`$replaceWith: {$literal: OLD}` passes, in a run with no Tidemark too. No validator can stop that: it sees only the new document, which is byte for byte one that it has had to accept. The manual states that limit.

## A collection of claims that is dropped

Until it was filled in again, every value looked free: `get` by the rule found no row, and writers took duplicates.

| Option | Verdict |
|---|---|
| Writers read the leader's record of the fill | The leader learns of a drop late, and after `finish` never |
| Writers name the collection's UUID | A driver has nowhere to learn it, and an emptied collection keeps it |
| Writers ask every shard meanwhile | Their claims would create the collection again, unsharded |
| **The fill ends by inserting vouchers into the collection itself** | Built. They go in the same instant as the claims. The insert names the UUID that was filled |

A transaction that takes a value reads one voucher in its snapshot, and is refused as unavailable without it. A `get` falls back on the rule's plain index. There are 256, so that no one shard serves all writers.
The gateway adds one to the read that it made anyway, and a driver pays one more round trip. `TestLostClaimsLetNoValueBeTaken` pauses the migration to hold the fill back.

## A fill that never ended

With two claims and 800,000 rows on four overloaded cores, the fill stood at 0 rows for ten minutes. Its first step, of 50,000 rows in each stretch, took over the 30 s that a call has, and every retry was as large. A step that fails or takes over 10 s is now followed by one of 5,000 rows, and each quick one doubles that. Only the simulation has shown this fix.
That is still so, and it holds up the cutover. Steps that shrink after a failure ended it in the simulation, but have not been shown to on real servers.

## Measured

Four one-member shards on 32 cores, by `bench/realdb`, with the two schemas in turn. Every run compared all values afterwards. The goal's 50 million rows were not tried.

| 800,000 rows, three runs each | One plain index | One claim | Medians |
|---|---|---|---|
| Copy, 1,000 rows/s | 125, 157, 168 | 139, 139, 147 | 89% |
| Ready, seconds | 6.6, 5.3, 5.1 | 7.2, 7.1, 7.0 | 74% |
| Payments/s through the gateway | 1,981, 2,138, 2,138 | 2,158, 2,286, 2,225 | 104% |
| Through a driver | 1,119, 1,057, 1,203 | 771, 968, 898 | 80% |
| Through a driver that also looks | | 599, 725, 693 | 62% |

So filling before the cutover costs a third more time to get there, and filling after it would cost a driver a further quarter of its rate until it ended, on as few as four shards.
The gateway's groups span shards anyway, and their claims go in the same commands as their rows.

With two claims and 2 million rows only one round of three ended in time, on a machine whose host was short of cores:

| One run | No index | Two plain indexes | Two claims |
|---|---|---|---|
| Copy, 1,000 rows/s | 260 | 140 | 90 |
| Ready, seconds | 9.6 | 14.5 | 47.9 |
| Backlog, 1,000 changes/s | 73 | 80 | 49 |

That is far from the goal of 90%, and it showed two mistakes. Neither change has been timed by itself, and two claims have not been timed since.

- Once the jobs had ended, the fill got the repeated sweep's trickle of the budget, in steps of 5,000 rows. It now gets the brake's whole budget. In the simulation, 40 million rows had got to 1.4 million in the time that now does all.
- The listed claims were made while replay worked off a backlog, and doubled MongoDB's CPU for each change. They now wait while replay lags by over 3 s.

## What others found

A model that wrote none of this tried to break it, and got a duplicate twice.

| Finding | Cause | Test |
|---|---|---|
| A 40-digit decimal that ended in `.0` got a claim apart from its equal | The search for misspelt values ran only after a unique index was built | `TestClaimsWaitForEachValueToHaveItsOneSpelling` |
| `set-aside` put a row back with no claim | It is the one write to a live target beside the gateway's | `TestClaimsFollowTheRules` |

Reading the fence showed a third: during a later wave, the stand-in roles left out the first wave's claims, so plain drivers could not write that table.

`TestRacingWritersTakeNoValueTwice` first moved half of each collection at a time and never ended on four cores. It now moves a 32nd.
It also shows that a claim conflicts across a shard's failover, where [a unique index does not](a-unique-value-was-taken-twice.md).
Its checker once missed the last duplicate that the test had planted through the gateway, most likely because its router's snapshot was older. It now reads from every shard first.
