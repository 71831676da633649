# Status gave a cap on the log that was not the real one

Four findings by models had one cause: Tidemark knew only its own limit on the log, and only the primary's slot.

| Seen | Now |
|---|---|
| PostgreSQL dropped the slot at 128 MB while `status` said "135 MB of at most 68.7 GB", so the alert could not fire | The cap is the lower of the two |
| Nothing said how far back MongoDB's oplog reaches | `status` and a metric give the window, and the alert fires at half of it |
| A promotion 14 s after `start` lost the slot, whose synced copy was still temporary | `status` warns of each standby whose promotion would lose it |
| After a planned switchover the old primary kept the slot past `finish`, which held its log and pinned the new primary's catalogs | A slot on a standby that is no synced copy is dropped. A server out of reach is named by `status` and `finish`, once there has been a promotion |

One call does all four, every 15 s, from the loop that already watched the retained bytes.

**The oplog's window.** `local.oplog.rs` cannot be read through a router or with Tidemark's rights, and `serverStatus` needs another right and a connection to each shard. But a change stream refuses a start that any shard has dropped.
Seven such probes bisect a week, on a scale of logarithms, to within a quarter. An oplog that has yet to drop anything takes any start, so it shows no window: the first sign comes only once it has wrapped.

**Positions from a function's result.** A public report says that Aurora's `pg_logical_emit_message` can return another position than the log's. With a mock of that, every cutover was given up, since the drain waited for a place that never came.
The freeze and the head now read `pg_current_wal_insert_lsn()` first, and then write their message, which only has to lie after that place. It has not been run on Aurora.

**Two untrue messages,** each seen once and not reproduced. "The bookmark has gone back" was printed by a reader that had judged nothing, and now says only that the log is checked again. A slow `start` of 9,000 tables was blamed on open transactions alone.

**Tests.** `TestSlotIsFollowedThroughASwitchover`, `TestPositionsDoNotRestOnWhatAMessageReturns`, and the end of `TestIdleLogOutlivesTheOplog`.
