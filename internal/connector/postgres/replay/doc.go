// Package replay makes the way back's writes to PostgreSQL, each batch in one transaction with its cursor.
// It keeps up the sequences, and checks the foreign keys that those writes pass by.
//
// It runs in the replica role, so triggers and cascades do not fire. Checks and unique constraints do, and it checks
// the deferrable ones itself. Rows that swap unique values are deleted and inserted again in one transaction. Only new
// references and removed parents are checked against foreign keys, so old orphans under a NOT VALID constraint may
// stay.
//
// # Sequences
//
// Before PostgreSQL goes live again, each sequence is moved past the numbers that were written on the target. They are
// taken from the target's log, so they count even if their row was soon deleted. A number that a row had at the cutover
// moves nothing. A repair may bring a number that is in neither, and the operator must confirm it if passing it would
// skip free ones.
//
// A table outside the migration may go on drawing from a sequence, so one is never set without its lock. Where that
// cannot be had, the numbers in between are drawn, mostly before the pause.
package replay
