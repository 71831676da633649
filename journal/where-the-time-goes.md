# Where the time goes in the main job

## The questions

The main job is a migration of 900 tables, of which the 20 busiest are large, under 80,000 writes a second, from before `start` until after a rollback.
One machine of 32 cores cannot run it. A write costs the three systems over 300 µs there with one member a shard, which is 24 cores before a row is copied, and three members cost about twice that. It also has no links.

1. With three members a shard, a standby and data beyond the servers' caches, does the job reach a cutover and a rollback, and how far is it from the hardware's limit?
2. In each phase, which machines compute, send, write or wait, and which end last?
3. What does the loss of a shard's primary or of a worker cost at that load?

The smallest cluster that answers them has eight shards of three members, on 4 cores each. At the 250 to 400 µs that a write costs a primary, four such shards would be full with replay alone.
