# The peak on separate machines

## The questions

[The last runs](where-the-time-goes.md) left three questions. One machine cannot answer them: [work on its other cores](what-slows-the-primary.md) alone quadruples PostgreSQL's p99, and it has too few cores for three members a shard at the peak.

1. With the primary, the standby, the load and the target apart, how much does production's p99 grow in each phase, against a control as long as the run, and against a plain reader of the log? Why did the application's CPU double?
2. Does the whole peak, 80,000 writes a second over 900 tables, reach a cutover and a rollback on eight shards of three? What does the loss of a shard's primary and a worker cost then?
3. How does the verified rate grow from two shards to eight, and what would 48 TB need?

The controls need three machines. The rest needs the 32 of the last runs, with 8 cores for each member, since 4 were full at the peak.
