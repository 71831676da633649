// Package integrity watches for harm that no log shows: damaged bytes or indexes, and a log that is about to fill its side's disk.
//
//	scrub, damage, lost_rows   the search for damage, and what is done about it
//	audit                      rows that an index no longer finds
//	claims                     filling them in, keeping them up behind replay, and checking them
//	retention                  the cap on each side's retained log
//
// # The scrub
//
// Every node of a built-in engine, each replica included, compares its bytes with its own checksums, so no row leaves
// it. It mends damage from a sound replica, and the damaged ranges are then compared with the other side. On PostgreSQL
// and MongoDB the scrub is the sweep, repeated, on standbys and secondaries where it can be. That cannot tell which
// side is the damaged one.
//
// A pass is paced to take 4 minutes, so that damage is reported within 10. It rests during a switch. When the live side
// is damaged, the closed side may hold the only good copy, so repair first scrubs the mismatched keys there.
package integrity
