# A time zone that clients set was not seen

**Found by** the review of the manual (a model).

**How it shows.** Replay refuses a row that passes a check in the clients' time zone, and not in their role's.

**Experiment.** A table checked that the hour of a `timestamptz` is before noon. One client connected with `timezone=UTC` and another with `Asia/Tokyo`, and each inserted midnight UTC.
The logged rows were the same, and so were their rows in `pg_stat_activity` as a superuser sees them, but for ids and times. Both had the same catalog. Then 20:00 UTC was refused for the first, and taken for the second.
We concluded that no fix can work without the operator's word. That was wrong: the fence's trigger runs in the client's own session, and sees what it has set.

**Fix.** The guard of a live side compares the session's time zone and search path with a memo in a setting of its own, and notes a new pair. Replay and the gateway read the notes once a second while they work.

| Where to note it | Outcome |
|---|---|
| A message in the log | Not built. A worker would have to store it, and a cutover could come before it had been read |
| **A small table** | The note commits with the client's write. It has no key, so no client waits for another, and it holds at most 64 values of each setting |

A note says whether the client had set the value. One that it had not stands for the default of the moment, so a later `ALTER ROLE` still counts, and ends a disagreement.
Two zones with the same offsets are one, since drivers spell UTC in several ways. Clients that really disagree have no one right answer, so where a check or a trigger could tell, the cutover needs the operator's word.
At first any check of a time counted, even `ends > starts`. Now only one that calls something which is not immutable does. A trigger's text cannot be judged so, and always counts.

**Cost.** None could be measured, as the best of five runs. A write statement that finds no row took 3.5 µs, and 3.6 before. A read through the gateway took 1.3 ms, as before.

**Tests.** `client_settings_test.go`.
