// Package postgres connects PostgreSQL 15 and later as a migration's source. The database is one shard with one stream.
//
// A Side is made of six parts. Each is a package, and uses only those above it:
//
//	store    the connections, the tables' descriptions, and the building of statements
//	read     scans, lookups, audits and the log
//	shape    trials of whether a table takes a row
//	fence    what keeps a closed side closed, and what could get around it
//	replay   the way back's batches, with their sequences and foreign keys
//	serve    the gateway's transactions
//
// Under them, value converts values, catalog describes tables, rules describes their foreign keys and sequences, state
// keeps the fence and the cursors in the database, and wal decodes the log. This package has the steps that need
// several parts, from Check and Prepare to Retire. A Side may be used from many goroutines.
package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/fence"
	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/connector/postgres/replay"
	"github.com/tidemark/tidemark/internal/connector/postgres/serve"
	"github.com/tidemark/tidemark/internal/connector/postgres/shape"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Side is one PostgreSQL database.
type Side struct {
	*store.Store
	*read.Reader
	*shape.Shaper
	*fence.Keeper
	*replay.Receiver
	*serve.Server

	rehearsed *store.Memo[bool]
}

var (
	_ side.Auditor     = (*Side)(nil)
	_ side.Bookmarker  = (*Side)(nil)
	_ side.Gatherer    = (*Side)(nil)
	_ side.Holder      = (*Side)(nil)
	_ side.Keeper      = (*Side)(nil)
	_ side.Noter       = (*Side)(nil)
	_ side.SourceStore = (*Side)(nil)
	_ side.Spooler     = (*Side)(nil)
	_ side.TableFencer = (*Side)(nil)
	_ side.Trier       = (*Side)(nil)
	_ side.Vetter      = (*Side)(nil)
)

// Open connects to the database that a postgres:// or postgresql:// URL names.
func Open(ctx context.Context, config side.Config) (*Side, error) {
	db, err := store.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &Side{Store: db, Reader: read.New(db), Keeper: fence.New(db), rehearsed: store.NewMemo[bool]()}
	s.Shaper, s.Receiver = shape.New(db, s.Reader), replay.New(db, s.Reader)
	s.Server = serve.New(db, s.Receiver)
	return s, nil
}

// MoveFence implements side.Fencer.
func (s *Side) MoveFence(ctx context.Context, _ int, to side.Fence) (side.Position, error) {
	end, err := s.State.MoveFence(ctx, to)
	if err == nil && (to.Step == side.Closed || to.Step == side.Sealed) { // the last steps before a switch is decided
		err = s.Pools.Primary.Confirm(ctx, nil)
	}
	if err == nil && to.Step == side.Standby {
		s.TryToNoteCounters(ctx)
		go s.SearchImported(context.WithoutCancel(ctx)) // the switch does not wait for it, and it ends by itself
	}
	if end == 0 {
		return side.Position{}, err
	}
	return wal.Before(end), err
}
