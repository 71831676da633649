package mongo

import (
	"context"
	"math/rand/v2"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// noMigration is in a state that holds nothing but Past. No migration has this name.
const noMigration = "-"

// A finish drops the control collection, and then only the rows refuse a late
// Prepare. So making the first state and dropping the last both name the
// collection by its UUID: a call that slept through a finish finds another, or none.

// createState stores this migration's state, unless there is one.
func (s *Side) createState(ctx context.Context) error {
	if _, err := durably(ctx, s.db, doc("create", s.control.Name())); ignoring(err, codeNamespaceExists) != nil {
		return err
	}
	id, err := call.UUID(ctx, s.control)
	if err != nil || id == nil {
		return err
	}
	if err := s.passes(ctx, s.contentProblems); err != nil {
		return err
	}
	// Any Retire is then yet to come, and will find the collection.
	if err := s.readyToBegin(ctx, id); err != nil {
		return err
	}
	var first state
	if err := s.begin(&first); err != nil {
		return err
	}
	return s.insertState(ctx, id, first)
}

// readyToSucceed is readyToBegin beside the state of an earlier migration.
func (s *Side) readyToSucceed(ctx context.Context) error {
	id, err := call.UUID(ctx, s.control)
	if err != nil || id == nil {
		return err
	}
	return s.readyToBegin(ctx, id)
}

// readyToBegin comes just before the state names this migration. From then on the gateway needs a ticket, for an earlier wave's tables too.
func (s *Side) readyToBegin(ctx context.Context, collection *bson.Binary) error {
	if s.config.Confirm != nil {
		if err := s.config.Confirm(ctx); err != nil {
			return err
		}
	}
	return s.insertMissing(ctx, collection, s.guards.HomeTickets())
}

// shutOut keeps a Prepare that is still on its way from recording the migration.
// It leaves no trace in a database that no Prepare has reached.
func (s *Side) shutOut(ctx context.Context) error {
	v, err := s.view(ctx)
	if err != nil {
		return err
	}
	if v.Revision == 0 {
		id, err := call.UUID(ctx, s.control)
		if err != nil || id == nil {
			return err
		}
		if err := s.insertState(ctx, id, state{Migration: noMigration, Step: side.Live, Ended: true}); err != nil {
			return err
		}
	}
	_, err = s.changeState(ctx, func(st *state) error {
		if !st.Ended || st.Migration == s.config.Migration || slices.Contains(st.Past, s.config.Migration) {
			return errOtherMigration
		}
		st.Past = append(st.Past, s.config.Migration)
		return nil
	})
	return ignoringErr(err, errOtherMigration)
}

func (s *Side) insertState(ctx context.Context, collection *bson.Binary, st state) error {
	first := struct {
		ID    string `bson:"_id"`
		State state  `bson:",inline"`
	}{ID: stateID, State: st}
	first.State.Format, first.State.Revision = formatVersion, 1+rand.Int64N(1<<62)
	return s.insertMissing(ctx, collection, bson.A{first})
}

func (s *Side) insertMissing(ctx context.Context, collection *bson.Binary, documents any) error {
	_, err := durably(ctx, s.db, doc("insert", s.control.Name(), "documents", documents, "ordered", false, "collectionUUID", collection))
	return ignoring(err, codeDuplicateKey)
}

// dropState drops the control collection of a released side, if there are rows to take its place.
func (s *Side) dropState(ctx context.Context) error {
	id, err := call.UUID(ctx, s.control)
	if err != nil || id == nil {
		return err
	}
	if holdsRows, err := s.holdsRows(ctx); err != nil || !holdsRows {
		return err
	}
	if v, err := s.view(ctx); err != nil || v.Migration != s.config.Migration || v.Block.ours() { // A block may yet come late.
		return err
	}
	return s.unblocked(ctx, abandonedAfter, func() error {
		_, err := durably(ctx, s.db, doc("drop", s.control.Name(), "collectionUUID", id))
		return ignoring(err, codeOtherCollection)
	})
}

func (s *Side) holdsRows(ctx context.Context) (bool, error) {
	for _, c := range s.tables {
		if holdsRows, err := c.holdsRows(ctx); err != nil || holdsRows {
			return holdsRows, err
		}
	}
	return false, nil
}
