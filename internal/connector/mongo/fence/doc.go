// Package fence keeps the application from a MongoDB that is not live. No one means of MongoDB's does that, so it works
// the users' roles and the write block together. It knows nothing of replay, the copy or the gateway.
//
// # A freeze
//
// A freeze drops the roles that write, has each router read the users' rights again, and soon after kills the writers'
// sessions. Anyone else may have written under rights that it has since lost, and MongoDB does not list what a
// transaction has touched. So the freeze also kills the commands that write to a migrated collection, and takes each
// collection's lock if another transaction stays open. It kills more widely only if it cannot get that.
//
// Just before a rollback is decided, the log and the users are read once more. A write since the freeze, or a new right
// to write, makes the rollback give up. A cutover ends the fenced users' open transactions, whose snapshots are of the
// standby. On shards, both wait until every prepared transaction has committed.
//
// # The write block
//
// Roles stop only the users that have been seen, behind routers that have heard. The write block has the data nodes
// refuse everyone without a pass. A rollback sets it after the roles have closed, and a cutover lifts it before they
// open. A late command that sets it is undone by its sender or by the leader. On shards, the block and transactions
// across shards can wait for each other without end, so work on the database's other collections is stopped while it is
// set.
//
// A router learns rights only from the config servers, so each switch has one step that needs their primary.
package fence
