package serve

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

var errHushed = errors.New("MongoDB's write block is being set")

// commitGroup begins no transaction while the write block is being set, once one has found that out. Even its abort would hold the block up.
func (s *Server) commitGroup(ctx context.Context, c *caller, txns []side.Txn, outcomes []side.Outcome) (uint64, error) {
	for {
		for s.hushed.Load() {
			v, err := s.ReadScope(ctx, store.Scope{})
			if err == nil && v.Block.Hushed() {
				err = retry.Sleep(ctx, store.HushTime/100)
			} else if err == nil {
				s.hushed.Store(false)
			}
			if err != nil {
				return 0, err
			}
		}
		commit, err := s.tryGroup(ctx, c, txns, outcomes)
		if !errors.Is(err, errHushed) {
			return commit, err
		}
		s.hushed.Store(true)
	}
}
