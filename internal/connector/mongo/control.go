package mongo

import (
	"context"
	"math/rand/v2"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// A finish drops the control collection, and then only the rows refuse a late
// Prepare. So making the first state and dropping the last both name the
// collection by its UUID: a call that slept through a finish finds another, or none.

func (s *Side) controlUUID(ctx context.Context) (id *bson.Binary, err error) {
	specifications, err := s.db.ListCollectionSpecifications(ctx, doc("name", s.control.Name()))
	if len(specifications) > 0 {
		id = specifications[0].UUID
	}
	return id, err
}

// createState stores this migration's state, unless there is one.
func (s *Side) createState(ctx context.Context, users []appUser) error {
	if _, err := durably(ctx, s.db, doc("create", s.control.Name())); ignoring(err, codeNamespaceExists) != nil {
		return err
	}
	id, err := s.controlUUID(ctx)
	if err != nil || id == nil {
		return err
	}
	if err := s.passes(ctx, s.contentProblems); err != nil {
		return err
	}
	return s.insertState(ctx, id, users)
}

func (s *Side) insertState(ctx context.Context, collection *bson.Binary, users []appUser) error {
	first := struct {
		ID    string `bson:"_id"`
		State state  `bson:",inline"`
	}{ID: stateID}
	if err := s.begin(&first.State, users); err != nil {
		return err
	}
	first.State.Format, first.State.Revision = formatVersion, 1+rand.Int64N(1<<62)
	_, err := durably(ctx, s.db, doc("insert", s.control.Name(), "documents", bson.A{first}, "collectionUUID", collection))
	return ignoring(err, codeDuplicateKey)
}

// dropState drops the control collection of a released side, if there are rows to take its place.
func (s *Side) dropState(ctx context.Context) error {
	id, err := s.controlUUID(ctx)
	if err != nil || id == nil {
		return err
	}
	if holdsRows, err := s.holdsRows(ctx); err != nil || !holdsRows {
		return err
	}
	if v, err := s.view(ctx); err != nil || v.Migration != s.config.Migration {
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
