package mongo

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func manyRowsAreIndexedBySeveralBuilds(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Indexes = []record.Index{{Name: "a", Columns: []int{1}}, {Name: "b", Columns: []int{2}}, {Name: "c", Columns: []int{1, 2}}, {Name: "d", Columns: []int{2, 1}}}
	f := newFixture(t, c, table).copying()
	rows := make([]record.Row, shape.ManyDocuments)
	for i := range rows {
		rows[i] = account(int64(i), 0, fmt.Sprint(i))
	}
	f.okay(f.side.Load(f.ctx, f.loadOf(rows...)))
	f.moveGates(side.GateClosed)
	hang := func(mode string) {
		for _, set := range c.Sets {
			f.okay(set.Members[0].Run(t.Context(), store.Doc("configureFailPoint", "hangAfterStartingIndexBuildUnlocked", "mode", mode)))
		}
	}
	hang("alwaysOn")
	defer hang("off")
	cleaned := make(chan error, 1)
	go func() {
		cleaned <- f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 1, Step: side.GateClean})
	}()
	var builds map[string]bool
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		found, err := f.admin.RunCommandCursor(f.ctx, store.Doc("listIndexes", f.table.Collection, "includeBuildUUIDs", true))
		listed, err := store.All[struct {
			Build bson.Binary `bson:"buildUUID"`
		}](f.ctx, found, err)
		builds = map[string]bool{}
		for _, index := range listed {
			builds[string(index.Build.Data)] = true
		}
		delete(builds, "") // _id's and the shard key's
		return len(listed) == 2+len(table.Indexes), err
	}))
	f.require(len(builds) == shape.BuildsAtOnce, "%d builds run at once", len(builds))
	hang("off")
	f.ok(<-cleaned)
	building, err := f.side.Building(f.ctx, f.table)
	f.require(err == nil && !building, "the copy has ended before its builds: %v", err)
}
