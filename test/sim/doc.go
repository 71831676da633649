// Package sim is a seeded simulation of a whole migration. It has only tests.
//
// The control nodes and the workers are the real ones. They run on the clock of
// a testing/synctest bubble, against in-memory sides and an in-memory etcd, and
// every call between them passes through a network that delays, loses and
// repeats it. An application, an operator and a source of faults act on them,
// and an oracle that sees every write to either side judges the outcome.
//
//	go test ./test/sim                                        a short run
//	go test ./test/sim -run Seeds -seeds 100000 -timeout 0    a long one
//	go test ./test/sim -run Seeds -first 17 -seeds 1 -cpu 1   one seed again; -calls shows every call
//	go test ./test/sim -run Crowd -crowd 330 -v               with 330 workers and 330 shards
//	go test ./test/sim -run AcrossWaves                       every restore of a side or the control nodes in two migrations
package sim
