package main

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
)

// A slide leaves the number of rows as it was, so only the values can show that one was not replayed.
func TestCheckFindsWhatAMixedPeakCanLeaveBehind(t *testing.T) {
	budget.Admit(t, 1)
	r, err := startRig(t.Context(), settings{limit: 5 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = r.close(t.Context()) }()
	data := dataset{tables: 2, rows: trafficRows, rowBytes: narrowBytes, mixed: true}
	slideOnSource := func(moved int64) run {
		return func(ctx context.Context, trial *trial) error {
			// The second slide takes the keys that the first has made, and fails without them.
			return (&mix{trial: trial, pool: r.app}).slideOn(ctx, spreadRows{}, 3, new(slider), 2, func() (int, int64, int64) { return 1, data.windowOf(1), moved })
		}
	}
	for name, damage := range map[string]run{
		"deletes":     slideOnSource(0),
		"key changes": slideOnSource(slideKeys),
		"a marker": func(ctx context.Context, trial *trial) error {
			_, err := trial.documents.Collection("t1").InsertOne(ctx, bson.M{"_id": data.rows + 1, "_tidemark": 1})
			return err
		},
	} {
		err := errors.Join(data.create(t.Context(), r), r.withTarget(t.Context(), data, func(result) {}, func(ctx context.Context, trial *trial) error {
			if err := errors.Join(plainInserts(false)(ctx, trial), damage(ctx, trial)); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			return trial.check(ctx)
		}))
		if err == nil || !strings.Contains(err.Error(), "t1 differs") {
			t.Errorf("%s on one side only: got %v", name, err)
		}
	}
}

func TestQuietTablesTakeNoWriteUntilOneTurnsHot(t *testing.T) {
	trial := &trial{data: dataset{tables: 30, largeTables: largeTables, rows: 3000, smallRows: 1000, mixed: true}}
	tablesOf := func() map[string]int {
		tables := map[string]int{}
		for range 10_000 {
			table, _ := trial.place(hotKeys)
			tables[table]++
		}
		return tables
	}
	if tables := tablesOf(); len(tables) != 27 || tables["t18"]+tables["t19"]+tables["t29"] > 0 {
		t.Errorf("before: %v", tables)
	}
	(&mix{trial: trial}).observe(status{Phase: "copying", Copy: progress{Fraction: 0.5}})
	if tables := tablesOf(); tables["t19"] < 4000 || tables["t18"] > 0 {
		t.Errorf("after: %v", tables)
	}
}
