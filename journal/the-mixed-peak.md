# The mixed peak

## The problem

The peak only inserted and updated, through plain drivers, on tables whose ranks never changed. A tester who deleted rows, sent hot keys through the gateway or made a quiet table busy broke the system at a fraction of that rate. `realdb peak-mixed` and `peak-large-mixed` add those loads. The plain figures' load is as it was.

| Share of the writes, % | Plain | Mixed |
|---|---|---|
| Updates of ten hot keys | 30 | 30 |
| Other updates | 55 | 37.5, of which half go to the table that has turned hot |
| Transfers | 5 | 5 |
| Inserts | 10 | 10, of which half make up for the deletes |
| Deletes and key changes, half each | | 10 |
| An outbox, whose rows stay for a second at the peak | | 5 |
| Single adds through the gateways, 30% of them on ten rows | | 2 |
| Payments through the Go client | | 0.5 |

One quiet table turns hot when half of the rows are copied, and another just after the cutover. The gateways' and the client's traffic runs through both switches.

## Decisions

- **Deletes slide a window.** The last tenth of each table loses its lowest keys and gains as many at the top. So no key is used twice, as markers need in order to pile up, a writer's whole state is a counter for each table, and no table's size changes. That also makes the markers cheap to count: they are the documents less the rows, with no count on PostgreSQL. Deleting at random would have needed a map of the live keys. The price is that no delete falls in the first nine tenths of a table.
- **The clients have rows of their own.** Otherwise their transactions would wait for the batches' locks, and abort them on MongoDB, and we would time the load against itself.
- **A gateway serves nothing before `start`.** So in the control the same writes go straight to PostgreSQL, and the growth of its CPU and p99 includes what the gateways cost.
- **The Go client cannot read v0.7.0's models.** With that release its payments go through the gateways, and the output says so.
- **The waits are weighted by time.** The status is read ten times as often when the copy has no estimate, so a share of the looks overstated its beginning and its end.

## What the load costs

These are single runs on one machine of 32 cores, with 900 tables, 3.6 M rows, two shards of one member, no standby and 80,000 writes a second. They were stopped early in the copy.

| Cores | Plain | Mixed |
|---|---|---|
| The benchmark | 0.6 | 0.9 to 1.0 |
| PostgreSQL in the control | 1.6 | 2.3 to 2.4 |
| PostgreSQL in the copy | 3.2 | 5.9 to 6.2 |

Every kind of write was served at its rate. In the mixed copy the application's sessions took 2.5 cores, the log's sender 0.4, and Tidemark's other sessions 2.7. We did not divide those between the copy and the gateways. The adds through the gateways had a p99 of 240 to 370 ms, against 1 ms straight to PostgreSQL, and we did not find why. The way back was not run at that rate.

## Limits of the counts

`--every` counts the markers every 20 s, from MongoDB's estimates. A table that is still being loaded hides as many as it lacks rows, and a transaction in flight can add a few. The status does not say which tables have been swept, so the sweep's milestones are by rows alone.

`TestCheckFindsWhatAMixedPeakCanLeaveBehind` shows that the final comparison fails on deletes or key changes that only one side has, and on a marker.
