package mongo

import (
	"context"
	"maps"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// chronicle is a standby that keeps each distinct version of each row.
type chronicle struct {
	versions map[string][]string
	at       side.Position
}

func (c *chronicle) latest(key record.Key) record.Row {
	if all := c.versions[string(key)]; len(all) > 0 && all[len(all)-1] != "" {
		return record.Row(all[len(all)-1])
	}
	return nil
}

func (c *chronicle) apply(changes []side.Change) *chronicle {
	for _, change := range changes {
		if !c.at.Before(change.Position) {
			continue
		}
		old, row := c.latest(change.Key), change.Row
		if row != nil {
			row = record.Merge(old, row)
		}
		if c.at = change.Position; !slices.Equal(old, row) {
			c.versions[string(change.Key)] = append(c.versions[string(change.Key)], string(row))
		}
	}
	return c
}

func (c *chronicle) replayed(_ context.Context, _ side.Position, request side.LookupRequest) (entries []side.Entry, positions []side.Position, _ error) {
	for _, key := range request.Keys {
		entries, positions = append(entries, side.Entry{Key: key, Row: c.latest(key)}), append(positions, c.at)
	}
	return entries, positions, nil
}

func chronicleOf(changes []side.Change) *chronicle {
	return (&chronicle{versions: map[string][]string{}}).apply(changes)
}

func versionsAreRecalled(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, cards("accounts"))
	f.table.EveryVersion = true
	accounts, start := f.live().admin.Collection("accounts"), f.head()
	for id := range int64(12) {
		f.okay(accounts.InsertOne(f.ctx, cardDocument(id)))
	}
	session, err := c.Admin.StartSession()
	f.ok(err)
	defer session.EndSession(f.ctx)
	for round := range int64(4) {
		f.okay(accounts.UpdateMany(f.ctx, store.Doc(), store.Doc("$inc", store.Doc("balance", 1, "extra.n", 1), "$push", store.Doc("extra.list", round))))
		f.okay(session.WithTransaction(f.ctx, func(ctx context.Context) (any, error) {
			return accounts.UpdateMany(ctx, store.Doc(), store.Doc("$inc", store.Doc("extra.m", 1)))
		}))
		f.okay(accounts.UpdateMany(f.ctx, store.Doc("_id", store.Doc("$mod", bson.A{2, 0})), store.Doc("$inc", store.Doc("balance", 10))))
		f.okay(accounts.ReplaceOne(f.ctx, store.Doc("_id", round), store.Doc("balance", int64(100), "note", "replaced", "extra", store.Doc("n", 0))))
		f.okay(accounts.DeleteOne(f.ctx, store.Doc("_id", round+4)))
		f.okay(accounts.InsertOne(f.ctx, cardDocument(round+4)))
	}
	f.wantRecalled(start)
}

func versionsOfAMovedDocumentAreRecalled(t *testing.T, c *mongotest.Cluster) {
	m := newMover(t, c, true)
	m.okay(m.cards.ReplaceOne(m.ctx, store.Doc("_id", 1, "balance", m.from), store.Doc("balance", int32(m.from), "extra", store.Doc("n", 0))))
	for _, balance := range []int64{m.from, m.from, m.to, m.to} {
		if balance == m.to {
			m.ok(m.move(m.ctx))
		}
		m.ok(m.update(m.ctx, balance, "$inc", "extra.n", 1))
	}
	m.wantRecalled(m.start)
}

// wantRecalled compares the versions that are read past the snapshots with those that were read in time.
// The reader starts before the standby's position, as it does after a restart.
func (f *fixture) wantRecalled(start side.Position) {
	exact, head := f.changesSince(start), f.head()
	f.loseSnapshots()
	for _, applied := range []int{0, len(exact) / 11, len(exact) / 5, len(exact) / 2, len(exact)} {
		for _, runEvents := range []int{0, 7} {
			db, standby := f.side.LogDatabase(), chronicleOf(exact[:applied])
			db.RunEvents = runEvents
			log, err := db.Open(f.ctx, side.LogRequest{After: start, Replayed: standby.replayed})
			f.ok(err)
			for batch := (side.LogBatch{}); err == nil && batch.Through.Before(head); {
				batch, err = log.Next(f.ctx)
				standby.at = side.Later(standby.apply(batch.Changes).at, batch.Through)
			}
			log.Close()
			want := chronicleOf(exact).versions
			f.require(err == nil && maps.EqualFunc(standby.versions, want, slices.Equal),
				"from change %d in runs of %d: got %q (%v), want %q", applied, runEvents, standby.versions, err, want)
		}
	}
}
