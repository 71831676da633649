# A transaction that began on the standby read MongoDB after it opened

**Found by** the tester of clients' records (a model).

**How it showed.** A transaction began on a collection outside the migration, and read a migrated one after the cutover. It lacked payments that had been acknowledged before it began, or saw half of one.

**Cause.** Rights are checked at each command, and the snapshot is taken at the first.

**Fix.** Once replay's commits are in, the seal waits for the fenced users' open transactions. It kills one after 250 ms, or after 1 s if it is in mid-command.

**Test.** `TestNothingFromBeforeASwitchGetsPastIt/*/SnapshotOfTheStandby`, in which another database's transaction survives.

**Cost.** Eight listings in a cutover's pause, and that wait. A long transaction on an earlier wave's collections must be run again. Such a transaction cannot be spared: its user may read the migrated collections as soon as they open.

## Still open: a snapshot session

**Found by** the tester of the core (a model). A session with `snapshot: true` holds nothing on the server. The driver sends the time of its first read with each later one, for up to 300 s, so there is nothing to find or kill.

**Tried,** on 8.3, to make an older snapshot of the collection fail:

| At the seal | Replica set | Sharded |
|---|---|---|
| `collMod`, or building and dropping an index | Still served | Still served |
| A full `validate`, `compact`, `$out` onto itself, or setting the user's password again | Still served | Not run |
| Renaming the collection away and back | Still served | Refused, but the name is free in between, and the way back reads a rename as a truncate |

`killSessions` on such a session is acknowledged, and its next read is served.

Setting `minSnapshotHistoryWindowInSeconds` to 0 does end it, within 20 ms. But a router does not know that parameter, so it needs a login on every member. It ended the snapshots of another database too,
and while it stayed at 0, as it would after a leader's crash, the migration halted.

Such a session needs another collection to begin on, so a database that has one [is now a risk](the-write-block.md#the-refusals), except in a later wave.

**Test,** expected to fail: `TestSnapshotSessionFromBeforeALaterWavesCutoverMissesNoWrite`.
