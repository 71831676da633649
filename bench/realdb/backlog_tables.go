package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/fanout"
)

func init() {
	figures["backlog-tables"] = figure{data: dataset{tables: 300, rows: 50000, smallRows: 3000, rowBytes: narrowBytes}, leastRows: trafficRows, runs: func(r *rig) []run { return r.eachTidemark(draining(manyTables)) }}
}

func manyTables(ctx context.Context, t *trial) (int64, error) {
	const rounds = 240
	counts, sum := make([]int, 300), 0
	for i := range counts {
		if counts[i] = 112; i >= 20 { counts[i] = 1000/(i+1) + 1 }
		sum += counts[i]
	}
	return int64(sum * rounds), fanout.Run(ctx, rounds, 12, func(ctx context.Context, _ int) error {
		for from := 0; from < 300; from += 1 {
			rows := int64(3000)
			if from < 20 { rows = 50000 }
			keys := make([]int64, counts[from])
			for i := range keys { keys[i] = rand.N(rows) }
			b := &pgx.Batch{}
			b.Queue("SET LOCAL synchronous_commit = off")
			b.Queue(fmt.Sprintf("UPDATE t%d SET balance = balance + 1 WHERE id IN (SELECT id FROM t%[1]d WHERE id = ANY($1) ORDER BY id FOR UPDATE)", from), keys)
			if err := t.app.SendBatch(ctx, b).Close(); err != nil { return err }
		}
		return nil
	})
}
