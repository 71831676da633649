# The scrub of a busy database keeps its pace

## Problem

On PostgreSQL and MongoDB the search for silent damage is a repeated sweep, and the brake could hold it to 1 MiB/s. At 500 MB it then missed the promised 10 minutes.
Reading its pace showed two more faults. It was set from the tables' size on disk, but a pass is also charged for the audit's pages, and for values as they are after decompression.

## Options

| Option | Why, or why not |
|---|---|
| Exempt it from the brake, as the built-in scrub is | Four minutes for 48 TB is any rate that the servers can give, for as long as the migration lasts |
| Raise the brake's floor | The copy would then hurt too |
| **Assure it of what four minutes need, up to 32 MiB/s** | That is about 45,000 narrow rows a second, at 2.2 µs of PostgreSQL's CPU each: a tenth of a core. Production's p99 under it was not measured |

Beyond that the period is the size over the rate that the servers can spare. `check` warns of it, and `status` says what would shorten it. No design reads 48 TB in minutes from five servers.

## Where it reads

PostgreSQL's standbys served it already. MongoDB's secondaries now do, once MongoDB is live. Before that its primaries serve nobody, and are the copies that will, so it reads those.
The cost is that damage to a live primary's files alone is found only by `verify --full`. Damage to a secondary alone raises suspects, which the primary then clears.

A secondary holds a snapshot read until it has caught up, so a frozen one would have stalled the pass. After 3 s the primaries take over for a minute.

A scan of MongoDB needs index bounds that span all types of `_id`, which a pipeline cannot have, so it cannot hash. After a cutover the scrub therefore scans a wide table's rows on PostgreSQL and its keys on MongoDB, just as before it.

## The test

`TestBrakeLetsAFewGigabytesBeSweptInTenMinutes` modelled the brake alone, which still has its floor. It now asks the governor for the scrub's rate with the brake at that floor, and demands two passes over 3 GB with their audits, where it demanded one without.
