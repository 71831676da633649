# A time zone that clients set cannot be seen

**Found by** the review of the manual (a model). **It is open.**

**How it shows.** Replay refuses a row that passes a check in the clients' time zone, and not in their role's.

**Experiment.** A table checked that the hour of a `timestamptz` is before noon. One client connected with `timezone=UTC` and another with `Asia/Tokyo`, and each inserted midnight UTC.
The logged rows were the same, and so were their rows in `pg_stat_activity` as a superuser sees them, but for ids and times. Both had the same catalog. Then 20:00 UTC was refused for the first, and taken for the second.
So two histories that look alike to Tidemark need opposite answers, and no fix can work without the operator's word. `ALTER ROLE … SET` gives that, and now reaches the gateway's open sessions too.

**Test.** `TestReplayChecksARowInTheTimeZoneThatClientsSet` is expected to fail.
