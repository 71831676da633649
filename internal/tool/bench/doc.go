// Package bench runs a migration from end to end under the ledger's traffic,
// times it, and checks it. The demo and the benchmarks are its scenarios.
//
// A Cluster and an Operator know nothing of the ledger, so they serve any pair
// of databases. Each value is for one goroutine.
//
// # Method
//
// Traffic is open loop, and a transaction's time runs from when it was due to its last answer. Where the achieved rate
// is below the offered one, latencies and pauses are mostly queueing. A pause is the longest that any write waited
// around a switch, and over 5 s fails the run. Lag is the status's own. Put --dir on the disk that you mean to measure.
//
// On a busy source, p99 wanders by more than 10% with no migration at all. So the slowdown scenario runs rounds, each
// with two quiet stretches and one whole migration in a random order. It reports the geometric mean of each second's
// p99 against the quiet stretches, with a 95% interval that can be trusted from about 10 rounds on. The control
// compares the quiet stretches with each other, and its interval should include zero. For PostgreSQL it reads pgbench's
// logs, whose first script counts as the reads:
//
//	pgbench -n -M prepared -b select-only@5 -b simple-update@1 -c 64 -j 4 -R 18000 -T 3600 --log --log-prefix LOGS "$APP_URL" &
//	tidemark bench slowdown -f migration.yaml --pgbench-logs LOGS
//
// # On several machines
//
// Start a cluster with empty stores, and name it with --control, --gateway-urls, --source and --target. Each process
// writes and checks one share of the keys, and a share can be used once. All need the same --rows, --tables, --width
// and --seed.
//
//	tidemark bench migrate $CLUSTER --rows 1000000000 --shares 4 --share 0 --writes 20000 --reads 100000
//	tidemark load          $CLUSTER --rows 1000000000 --shares 4 --share 1 --writes 20000 --reads 100000 --duration 20m
package bench
