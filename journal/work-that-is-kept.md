# Work that is kept in the history

These commits are ancestors of the main line, but their changes are not in the product. A merge brings nothing, so cherry-pick them. Most have a journal entry of their own.

The first eight were held back because they touch every migration, and neither a second reader nor the whole suite had met them. None was timed on the whole job.

| Commit | Has | Its gain by itself |
|---|---|---|
| 7fe6638c | `start` locks the tables that are free before it waits for any | 100 busy tables take 1.3 to 1.9 s, against about 12 |
| 0e0eca16 | A cheaper way to wake PostgreSQL's sessions when it is closed | 0.2 ms of a session's CPU, against 31, with 3,600 prepared statements |
| fcf6af3f, e1cab8c2 | Lanes keep running when a sweep begins | In simulation the log is opened again 0 times, against 20 |
| 2486d59c | One move of the bookmark for all waiting batches | In simulation 401 moves, against 1,000 |
| d840c3e1 | A shard that is behind holds only its own rows of a chunk | In simulation 456 s, against 630, with shards that are slow in turn |
| 1fb7fc8d | Spare connections are counted once a second | 28% to 32% of a core on the primary, against 39% to 48% |
| da83c3a0 | The throttle repeats a sounding while queues fall | In simulation lingering harm is 3.8 times, against 6.2 |
| 7b2d02e1 | A gate inside the users' own role on MongoDB | It ends three leaks for those who hold such a role, at a cost that grows with the tables |
| 56d16ec2 | A prototype of [a second login for rows](a-second-login-for-rows.md) | |

These are tools, and are not fit for the product.

| Commit | Has |
|---|---|
| ad18cd4b | Amplifiers of races in the connectors' tests |
| 74efafca | A drill that aims its faults at the steps of a staged load |
| a0317567, 1aec81f7 | Switches that turn each change to replay off, and a drill over 115 tables |
| 5c5a2af6 | The builds with which [the primary's p99](what-slows-the-primary.md) was timed |
