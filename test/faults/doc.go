// Command faults tests Tidemark's promises on real processes, under load and
// faults, and checks a record of all that the application saw.
//
//	go run ./test/faults run                  clusters in namespaces, with a seeded nemesis
//	go run ./test/faults databases            the same on PostgreSQL and a sharded MongoDB, with their faults
//	go run ./test/faults upgrade -earlier X   a migration that the program X begins, and this one ends
//	go run ./test/faults loss                 lag and latency while each role loses a node
//	go run ./test/faults layout HOST...       a cluster for separate machines, as JSON
//	go run ./test/faults drive CLUSTER.json   load and switches there, while something else makes the faults
//	go run ./test/faults check RECORD...      check records again
//
// A run starts, copies, switches back and forth, aborts and starts again, with faults in every phase and within each
// switch. A seed fixes the order of the faults, but not their timing. The tests of upgrades build each release from the
// repository's history, or take the programs that TIDEMARK_EARLIER lists.
//
// # What is measured
//
// The write pause is the longest time in a switch for which no write to some shard's keys was acknowledged. The
// application's wait runs from a payment's first try to its acknowledgement. Both may be 5 s, and on real databases
// also as long as their own failover. That is the part of the wait which a twin application shares, on the same servers
// and in no migration, or for which an application's transaction stayed prepared behind a frozen shard. A router's lack
// of the config servers excuses nothing. Neither limit applies while all of Tidemark's connections are silent at once.
//
// Stored order is read past the fences about 20 times a second, so it can miss a wrong value that lasts less long. The
// simulation sees every write. A run on real databases ends by planting foreign writes and silent losses, which verify
// must list exactly.
//
// # On separate machines
//
// Give layout a multiple of three hosts, run each node's argv on its host, and run drive while something else makes the
// faults. For a fault that takes more than one node, append a line like this to record.jsonl before check, or a pause
// during it counts. Times are nanoseconds from the start.
//
//	{"fault": {"start": 61000000000, "end": 72000000000, "kind": "power loss", "role": "several", "phase": "any", "wide": true}}
package main
