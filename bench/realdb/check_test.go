package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
)

func TestCheckFindsEachKindOfDamage(t *testing.T) {
	budget.Admit(t, 1)
	r, err := startRig(t.Context(), settings{limit: 5 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = r.close(t.Context()) }()
	data := dataset{tables: 1, rows: 2500, rowBytes: narrowBytes}
	if err := data.create(t.Context(), r); err != nil {
		t.Fatal(err)
	}
	for name, damage := range map[string]bson.D{
		"missing":   {{Key: "delete", Value: "t0"}, {Key: "deletes", Value: bson.A{bson.M{"q": bson.M{"_id": 7}, "limit": 1}}}},
		"extra":     {{Key: "insert", Value: "t0"}, {Key: "documents", Value: bson.A{data.row(data.rows)}}},
		"different": {{Key: "findAndModify", Value: "t0"}, {Key: "update", Value: bson.M{"$inc": bson.M{"balance": int64(1)}}}},
	} {
		err := r.withTarget(t.Context(), data, func(result) {}, func(ctx context.Context, trial *trial) error {
			if err := plainInserts(false)(ctx, trial); err != nil {
				t.Fatalf("a right copy: %v", err)
			}
			if err := trial.documents.RunCommand(ctx, damage).Err(); err != nil {
				t.Fatal(err)
			}
			return trial.check(ctx)
		})
		if err == nil || !strings.Contains(err.Error(), "t0 differs") {
			t.Errorf("a document that is %s: got %v", name, err)
		}
	}
}
