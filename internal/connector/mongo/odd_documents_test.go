package mongo

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRareShapesOfTablesAndDocuments(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	for name, test := range map[string]func(*testing.T, *mongotest.Cluster){
		"DeepestDocumentIsSetAside": deepestDocumentIsSetAside,
		"PutShowsNoUnreadableValue": putShowsNoUnreadableValue,
		"ManyLabelsFitAnEvent":      manyLabelsFitAnEvent,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func deepestDocumentIsSetAside(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	var nested any = 1
	for range 179 {
		nested = doc("a", nested)
	}
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, doc("_id", 1, "note", nested)))
	f.okay(f.side.SetAside(f.ctx, f.table, []record.Key{f.key(1)}, func(context.Context) ([]side.Entry, error) { return []side.Entry{{Key: f.key(1)}}, nil }))
	f.ok(f.admin.Collection(asideCollection).FindOne(f.ctx, doc("part", 0)).Err())
}

func putShowsNoUnreadableValue(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Columns[1].AlwaysIdentity = true
	f := newFixture(t, c, table)
	f.run(f.admin, "createRole", "blind", "privileges", bson.A{f.on("accounts", "insert", "update")}, "roles", bson.A{})
	f.addUser(f.database.Name, "writer", "blind")
	f.config.AppUsers = []string{"writer"}
	f.side = f.open()
	f.liveWith(account(1, 5, "secret"))
	outcome := f.tryOp(record.Put, record.IntValue(0))
	f.require(errors.Is(outcome.Err, side.ErrForbidden), "the put gave %q (%v)", outcome.Rows, outcome.Err)
}

func manyLabelsFitAnEvent(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	var labels []string
	for i := range 7000 {
		labels = append(labels, fmt.Sprint("Some language number ", i))
	}
	for i := range 5 {
		table.Columns = append(table.Columns, record.Column{Name: fmt.Sprint("speaks", i), Type: record.Array, Element: record.Literal, Labels: labels})
	}
	f := newFixture(t, c, table)
	f.liveWith()
	catalog, err := f.side.catalog(f.ctx)
	size := len(catalog["accounts"].Options.Validator)
	f.require(err == nil && size > 0 && 2*size < 16<<20, "an event has the old validator and the new, each of %d bytes (%v)", size, err)
}
