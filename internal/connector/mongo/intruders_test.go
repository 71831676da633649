package mongo

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestOthersDocumentsAreKeptFromTheCopy(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"WhenTheyComeJustAfterTheCheck": func(t *testing.T, c *mongotest.Cluster) {
			f := newFixture(t, c)
			v, err := f.side.View(f.ctx)
			f.ok(err)
			f.okay(f.side.takeOver(f.ctx, v))
			f.okay(f.entrances()[0].Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
			f.copying().copied().wantRows()
			f.wantShelved(shape.KeptShelf, 1)
			problems, err := f.side.Check(f.ctx)
			f.require(err == nil && len(problems) == 1 && problems[0].Warning, "check gave %v, %v", problems, err)
			f.wantText(errors.New(problems[0].Text), "_tidemark_kept.accounts.")
		},
		"AfterARestore": func(t *testing.T, c *mongotest.Cluster) {
			f := withAudit(newFixture(t, c, accountsAndRates()...))
			f.okay(f.entrances()[0].Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
			f.run(f.admin, "create", "rates", "capped", true, "size", 4096)
			f.wantText(f.side.Prepare(f.ctx), "is not empty")
			f.config.Restored = true
			f.side = f.open()
			f.copying().copied().wantRows()
			f.wantAccess("prepared again", f.entrances(), access.None)
			f.wantShelved(shape.KeptShelf, 1)
		},
		"WhileABackupIsInAnEarlierWave": func(t *testing.T, c *mongotest.Cluster) {
			f := newFixture(t, c, accountsAndRates()...)
			accountsTable := f.table
			f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
			f.nextWave("first", f.config.Tables[1]).copying()
			f.config.Restored = true
			f.nextWave("second", accountsTable).wantText(f.side.Prepare(f.ctx), "in another migration")
			f.wantPlaceholder("beside the earlier wave", f.entrances()...)
			f.wantShelved(shape.KeptShelf, 1)
		},
		"ButNotByALateCall": func(t *testing.T, c *mongotest.Cluster) {
			f := newFixture(t, c).live()
			f.okay(f.entrances()[0].Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
			f.config.Restored = true
			f.ok(f.open().keepIntruders(f.ctx))
			f.ok(f.side.Retire(f.ctx, true))
			f.config.Confirm = func(context.Context) error { return side.ErrNotPrepared }
			f.require(f.open().Prepare(f.ctx) != nil, "a late Prepare was not refused")
			f.okay(f.entrances()[0].Collection("accounts").FindOne(f.ctx, store.Doc()).Raw())
		},
	})
}
