package serve

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has the gateway obey a write block that is not Tidemark's, although its user passes every one.
//
// Whoever sets a block waits for the transactions that have written. So one that writes, and then finds
// no record of a block, commits before that command returns.

// blindTime is how long a user who may not read the record waits to try again. Such a user has not been given the pass either.
const blindTime = time.Minute

var errOthersBlock = errors.New("MongoDB blocks all users' writes, and not for this migration")

// blockSighting is what one look at the block's record found. Behind routers that record comes first and goes last, so it counts whatever it says.
type blockSighting struct {
	found, reasoned bool
	blindUntil      time.Time
}

func (b blockSighting) stops(st *store.State) bool {
	return b.found && (b.reasoned || !st.Block.Ours())
}

// sightBlock goes by its last look for as long as the config servers are silent, since only they can set or lift a block.
func (s *Server) sightBlock(ctx context.Context) (blockSighting, error) {
	if last := s.rights.blocks.last(); time.Now().Before(last.blindUntil) {
		return last, nil
	}
	sighting, err := s.rights.blocks.Since(ctx, s.rights.blocks.ArriveBeforeSilence(), s.readingPatience(), func(ctx context.Context) (blockSighting, error) {
		var r fence.BlockRecord
		err := s.Client.Database("config").Collection(fence.BlockRecords).FindOne(ctx, store.Doc()).Decode(&r)
		if store.HasCode(err, store.CodeUnauthorized) {
			return blockSighting{blindUntil: time.Now().Add(blindTime)}, nil
		}
		return blockSighting{found: err == nil, reasoned: r.Reasoned()}, store.IgnoringErr(err, mongo.ErrNoDocuments)
	})
	if err != nil {
		err = fmt.Errorf("look for a write block: %s", err.Error())
	}
	return sighting, err
}

// lastingBlock looks again at a block that the last look found, so that writes are refused apart from the reads beside them.
func (s *Server) lastingBlock(ctx context.Context, txns []side.Txn) (blockSighting, error) {
	if !s.rights.blocks.last().found || !slices.ContainsFunc(txns, side.Txn.Writes) {
		return blockSighting{}, nil
	}
	return s.sightBlock(ctx)
}

// unlessBlocked runs the work of a transaction, and looks for a block meanwhile if the transaction has already written its ticket.
// Otherwise it looks afterwards. The look may queue behind a block that waits for this transaction, which then gives way.
func (s *Server) unlessBlocked(ctx context.Context, st *store.State, work func() error) error {
	looking, cancel := context.WithCancel(mongo.NewSessionContext(ctx, nil))
	defer cancel()
	verdict := make(chan error, 1)
	look := func() {
		sighting, err := s.sightBlock(looking)
		if err == nil && sighting.stops(st) {
			err = errOthersBlock
		}
		verdict <- err
	}
	ticketed := st.Revision > 0 && !st.Ended
	if ticketed {
		go look()
	}
	if err := work(); err != nil {
		return err
	}
	defer time.AfterFunc(ReadingOverdue, cancel).Stop()
	if !ticketed {
		look()
	}
	return <-verdict
}
