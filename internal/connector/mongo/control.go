package mongo

import (
	"context"
	"math/rand/v2"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// noMigration is in a state that holds nothing but Past. No migration has this name.
const noMigration = "-"

// A finish drops the control collection, and then only the rows refuse a late
// Prepare. So making the first state and dropping the last both name the
// collection by its UUID: a call that slept through a finish finds another, or none.

// createState stores this migration's state, unless there is one.
func (s *Side) createState(ctx context.Context) error {
	if _, err := store.Durably(ctx, s.DB, store.Doc("create", s.Control.Name())); store.Ignoring(err, store.CodeNamespaceExists) != nil {
		return err
	}
	id, err := call.UUID(ctx, s.Control)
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
	var first store.State
	if err := s.begin(&first); err != nil {
		return err
	}
	return s.insertState(ctx, id, first)
}

// readyToSucceed is readyToBegin beside the state of an earlier migration.
func (s *Side) readyToSucceed(ctx context.Context) error {
	id, err := call.UUID(ctx, s.Control)
	if err != nil || id == nil {
		return err
	}
	return s.readyToBegin(ctx, id)
}

// readyToBegin comes just before the state names this migration. From then on the gateway needs a ticket, for an earlier wave's tables too.
func (s *Side) readyToBegin(ctx context.Context, collection *bson.Binary) error {
	if s.Config.Confirm != nil {
		if err := s.Config.Confirm(ctx); err != nil {
			return err
		}
	}
	return s.insertMissing(ctx, collection, s.Guards.HomeTickets())
}

// shutOut keeps a Prepare that is still on its way from recording the migration.
// It leaves no trace in a database that no Prepare has reached.
func (s *Side) shutOut(ctx context.Context) error {
	v, err := s.View(ctx)
	if err != nil {
		return err
	}
	if v.Revision == 0 {
		id, err := call.UUID(ctx, s.Control)
		if err != nil || id == nil {
			return err
		}
		if err := s.insertState(ctx, id, store.State{Migration: noMigration, Step: side.Live, Ended: true}); err != nil {
			return err
		}
	}
	_, err = s.ChangeState(ctx, func(st *store.State) error {
		if !st.Ended || st.Migration == s.Config.Migration || slices.Contains(st.Past, s.Config.Migration) {
			return store.ErrOtherMigration
		}
		st.Past = append(st.Past, s.Config.Migration)
		return nil
	})
	return store.IgnoringErr(err, store.ErrOtherMigration)
}

func (s *Side) insertState(ctx context.Context, collection *bson.Binary, st store.State) error {
	first := struct {
		ID    string      `bson:"_id"`
		State store.State `bson:",inline"`
	}{ID: store.StateID, State: st}
	first.State.Format, first.State.Revision = store.FormatVersion, 1+rand.Int64N(1<<62)
	return s.insertMissing(ctx, collection, bson.A{first})
}

func (s *Side) insertMissing(ctx context.Context, collection *bson.Binary, documents any) error {
	_, err := store.Durably(ctx, s.DB, store.Doc("insert", s.Control.Name(), "documents", documents, "ordered", false, "collectionUUID", collection))
	return store.Ignoring(err, store.CodeDuplicateKey)
}

// dropState drops the control collection of a released side, if there are rows to take its place.
func (s *Side) dropState(ctx context.Context) error {
	id, err := call.UUID(ctx, s.Control)
	if err != nil || id == nil {
		return err
	}
	if holdsRows, err := s.holdsRows(ctx); err != nil || !holdsRows {
		return err
	}
	if v, err := s.View(ctx); err != nil || v.Migration != s.Config.Migration || v.Block.Ours() { // A block may yet come late.
		return err
	}
	return s.Unblocked(ctx, store.AbandonedAfter, func() error {
		_, err := store.Durably(ctx, s.DB, store.Doc("drop", s.Control.Name(), "collectionUUID", id))
		return store.Ignoring(err, store.CodeOtherCollection)
	})
}

func (s *Side) holdsRows(ctx context.Context) (bool, error) {
	for _, c := range s.Tables {
		if holdsRows, err := shape.HoldsRows(ctx, c); err != nil || holdsRows {
			return holdsRows, err
		}
	}
	return false, nil
}
