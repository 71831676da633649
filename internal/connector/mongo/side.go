// Package mongo connects MongoDB 8, as a replica set or a sharded cluster, as
// the target of a migration. To the core it is one shard with one stream.
//
// A Side is made of six parts. Each is a package, and uses only those above it:
//
//	store    the connection, the stored state, and transactions under guards
//	shape    collections, sharding, indexes and validators
//	fence    roles and the write block, which keep the application from a side that is not live
//	read     scans, lookups, positions and the log
//	replay   batches, loads, wipes and claims
//	serve    the gateway's transactions
//
// This package has the steps that need several parts, from Check and Prepare to Retire.
// A Side may be used from many goroutines.
package mongo

import (
	"context"
	"crypto/tls"

	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/read"
	"github.com/tidemark/tidemark/internal/connector/mongo/replay"
	"github.com/tidemark/tidemark/internal/connector/mongo/serve"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Side is one MongoDB database.
type Side struct {
	*store.Store
	*shape.Shaper
	*fence.Keeper
	*read.Reader
	*replay.Receiver
	*serve.Server

	tls *tls.Config
}

var (
	_ side.Arranger     = (*Side)(nil)
	_ side.Bookmarker   = (*Side)(nil)
	_ side.Claimer      = (*Side)(nil)
	_ side.Editor       = (*Side)(nil)
	_ side.Gatherer     = (*Side)(nil)
	_ side.Holder       = (*Side)(nil)
	_ side.Indexer      = (*Side)(nil)
	_ side.Keeper       = (*Side)(nil)
	_ side.Pinger       = (*Side)(nil)
	_ side.Readier      = (*Side)(nil)
	_ side.RollCaller   = (*Side)(nil)
	_ side.Schemaless   = (*Side)(nil)
	_ side.SealedOpener = (*Side)(nil)
	_ side.Skipper      = (*Side)(nil)
	_ side.SpanReader   = (*Side)(nil)
	_ side.TargetStore  = (*Side)(nil)
	_ side.Yielder      = (*Side)(nil)
)

// Open connects to the database that the URL names.
func Open(ctx context.Context, config side.Config) (*Side, error) {
	db, err := store.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &Side{Store: db, Shaper: shape.New(db), tls: store.ClientSettings(config.URL).TLSConfig}
	s.Keeper = fence.New(db, s.Shaper)
	s.Reader = read.New(db, s.Shaper, s.Keeper)
	s.Receiver = replay.New(db, s.Shaper, s.Reader)
	s.Server = serve.New(db, s.Shaper, s.Keeper)
	return s, nil
}
