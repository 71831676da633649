// Package standing judges what the sides show of themselves against the control nodes' record: whether a
// store or the record has gone back in time, and which fence must move. It does no I/O.
//
// Evidence costs calls, and may wait for a side that is down, so Decide asks for it a little at a time.
// Its caller, package warden, reads the probes that a verdict Needs and decides again, until it needs none.
//
// # Verdicts
//
//   - A fence or a revision is ahead of the record: the migration halts, and the route follows the fences.
//   - A deposit, which is a database's sealed copy of the record, is later than the record: the record takes its plan,
//     and halts.
//   - The live side has gone back: the migration halts, so the closed side keeps what may be the only copy.
//   - The closed side has gone back: it is closed again. It is then copied again, or the migration halts if it may hold
//     data of its own.
//   - A side is back in an ended migration: it is closed for the tables that the other side serves.
//
// No verdict opens a side.
package standing
