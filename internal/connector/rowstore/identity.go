package rowstore

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Engine implements side.Witnessed.
func (*Store) Engine() string { return Scheme }

// Identify returns the name that the store was born with.
func (s *Store) Identify(ctx context.Context) (string, error) { return identify(ctx, s.primary) }

func (s *Store) identifyAt(ctx context.Context, replica string) (string, error) {
	return identify(ctx, wire.NewPrimary(s.network, []string{replica}))
}

func identify(ctx context.Context, primary *wire.Primary) (string, error) {
	reply, err := wire.Ask(ctx, primary, rowpb.PrimaryClient.Catalog, &rowpb.CatalogRequest{KnownTables: math.MaxInt32})
	if err == nil && reply.Identity == 0 {
		err = errors.New("the row store has yet to be given its identity")
	}
	return fmt.Sprintf("%s %016x", Scheme, reply.GetIdentity()), err
}

// Show returns the mark of the primary's latest commit, if it holds the one seen.
func (s *Store) Show(ctx context.Context, shard int, seen side.Mark) (side.Mark, error) {
	if err := checkShard(shard); err != nil {
		return side.Mark{}, err
	}
	return s.primary.Show(ctx, seen)
}

// RunsSince implements side.Witnessed.
func (s *Store) RunsSince(ctx context.Context, _ int, seen side.Mark) bool {
	return s.primary.RunsSince(ctx, seen.Commit)
}
