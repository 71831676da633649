// Package fence keeps a closed PostgreSQL closed, its standbys too, and finds what could get around the fence.
// The fence itself is in the database: see package state.
//
// # The parts of the fence
//
//   - Triggers on each table stop writes. A row trigger stops those of subscriptions.
//   - A statistics object on each table has an expression that the planner evaluates. It stops queries, whatever the
//     user's rights, and the table's owner cannot drop it.
//   - Revoking SELECT and INSERT stops COPY TO, which has no plan. From finish on, row security also stops it after a
//     later GRANT.
//   - Event triggers keep all this whole within a user's own transaction. They hold a GRANT back until a rollback, hold
//     or refuse a new rule, and close a new partition or a table that takes a planned name.
//
// Each revoked grant is shown as the same right on the system column tableoid, so that a REVOKE on a closed table still
// counts after a rollback. A pause is too short to change very many grants, so each grantee's then go beforehand to a
// role tidemark_gate_…, and a switch changes only the membership.
//
// # Old snapshots and old servers
//
// A snapshot from before a rollback may lack writes, so the rollback ends the fenced users' transactions that have one.
// A standby refuses reads once it has replayed the close, but a cursor or a prepared statement there can go on, so
// those sessions are ended too.
//
// A backup from before a cutover has the guards of a live side, and cannot know that it is out of date. So those guards
// pass only the run of the server that a control node has confirmed. That takes a majority of the control nodes, since
// fewer may have missed a cutover.
package fence
