package mongo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// writeKind is one of the columns of the manual's table of errors.
type writeKind struct {
	column, option string
	// marker is in the request whose reply is lost.
	marker string
	write  func(ctx context.Context, db *mongo.Database, id int) error
}

func credit(ctx context.Context, db *mongo.Database, id int) error {
	_, err := db.Collection("accounts").UpdateByID(ctx, id, store.Doc("$inc", store.Doc("balance", 100)))
	return err
}

func creditAtomically(ctx context.Context, db *mongo.Database, id int) error {
	return db.Client().UseSession(ctx, func(ctx context.Context) error {
		open := mongo.SessionFromContext(ctx)
		if err := errors.Join(open.StartTransaction(), credit(ctx, db, id)); err != nil {
			return err
		}
		return open.CommitTransaction(ctx)
	})
}

// saysNotApplied looks an error up in the manual's table.
func (f *fixture) saysNotApplied(kind writeKind, err error) bool {
	manual, failure := os.ReadFile("../../../docs/mongodb.md")
	f.ok(failure)
	_, section, _ := strings.Cut(string(manual), "### Errors to retry")
	section, _, _ = strings.Cut(section, "\n#")
	column := 0
	server, answered := errors.AsType[mongo.ServerError](err)
	for line := range strings.Lines(section) {
		cells := strings.Split(line, " | ")
		for i, cell := range cells {
			if strings.HasPrefix(line, "| Error") && strings.HasPrefix(cell, kind.column) {
				column = i
			}
		}
		if column == 0 || len(cells) <= column || !answered || !strings.HasPrefix(cells[column], "Not applied") {
			continue
		}
		label := strings.Trim(strings.TrimPrefix(cells[0], "| Label "), "`")
		if server.HasErrorLabel(label) || len(server.ErrorCodes()) > 0 && strings.Contains(cells[0], fmt.Sprintf("(%d)", server.ErrorCodes()[0])) {
			return true
		}
	}
	f.require(column > 0, "the manual's table has no column %q", kind.column)
	return false
}

// A write's reply is lost, the fence takes some steps, and only then does the driver notice.
func TestTheManualNeverCallsAnAppliedWriteNotApplied(t *testing.T) {
	kinds := []writeKind{
		{column: "Outside a transaction", marker: "$inc", write: credit},
		{column: "One command", option: "retryWrites=false&", marker: "$inc", write: credit},
		{column: "In a transaction", marker: "$inc", write: creditAtomically},
		{column: "In a transaction", marker: "commitTransaction", write: creditAtomically},
	}
	steps := []side.FenceStep{side.Frozen, side.Closed, side.Standby, side.Sealed, side.Live}
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		f := newFixture(t, c).live()
		id, refusals := 0, 0
		for _, kind := range kinds {
			var armed atomic.Bool
			lost, cut := make(chan struct{}), make(chan struct{})
			url, _, _ := strings.Cut(f.database.AppURL, "?")
			db := f.connect(lossy.Through(t, fmt.Sprintf("%s?%sdirectConnection=%t", url, kind.option, c.Routers == nil), lossy.Rule{
				Marker: kind.marker,
				Skip:   func() int { return map[bool]int{true: 0, false: -1}[armed.Swap(false)] },
				Lost:   func() { lost <- struct{}{}; <-cut },
			}))
			for taken := range len(steps) + 1 {
				id++
				f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(int64(id))))
				armed.Store(true)
				outcome := make(chan error, 1)
				go func() { outcome <- kind.write(f.ctx, db, id) }()
				<-lost
				f.moveFence(steps[:taken]...)
				cut <- struct{}{}
				err := <-outcome
				var account struct{ Balance int }
				f.ok(f.admin.Collection("accounts").FindOne(f.ctx, store.Doc("_id", id)).Decode(&account))
				refused := f.saysNotApplied(kind, err)
				f.require(account.Balance == 0 && err != nil || account.Balance == 100 && !refused,
					"%s, with the reply to %s lost until %v: the balance is %d after %v", kind.column, kind.marker, steps[:taken], account.Balance, err)
				if refused {
					refusals++
				}
				if taken > 0 {
					f.moveFence(steps[taken:]...)
				}
			}
		}
		f.require(refusals > 0, "the manual calls no error not applied")
	})
}
