package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	_ side.Schemaless = (*Side)(nil)
)

// Reshape takes in new tables. Documents need nothing for new columns.
func (s *Side) Reshape(ctx context.Context) error {
	if err := s.fence.shelveLeft(ctx); err != nil {
		return err
	}
	st, err := s.changeState(ctx, func(st *state) error {
		if err := st.in(s.config.Migration); err != nil {
			return err
		}
		if s.outdated(st) {
			return errOldPlan
		}
		joining := s.joining(st)
		for _, t := range joining {
			st.Unplanned = append(st.Unplanned, t.Collection)
		}
		if st.Step == side.Live { // What the application has written there is the table's content.
			s.claim(st)
		}
		err := s.passes(ctx, func(ctx context.Context) ([]side.Problem, error) { return s.collectionProblems(ctx, st) })
		s.claim(st)
		st.Departed = slices.DeleteFunc(slices.Clone(st.Collections), func(name string) bool { return s.tables[name] != nil || slices.Contains(st.Left, name) })
		if err != nil || st.Step != side.Live {
			return err
		}
		return inParallel(ctx, joining, s.adopt)
	})
	if err != nil {
		return err
	}
	if st.Step == side.Live {
		if err := s.forgetWipes(ctx, st.fence()); err != nil {
			return err
		}
	}
	if err := s.enrol(ctx, st, nil); err != nil {
		return err
	}
	if err := s.createMissing(ctx, s.config.Tables); err != nil {
		return err
	}
	if err := s.fitValidators(ctx, s.tables); err != nil || st.ExactFrom == 0 {
		return err
	}
	return s.setImages(ctx, true)
}

// forgetWipes ends the gate of each table that was wiped as it left, and joins again on a live side. No copy follows that would.
func (s *Side) forgetWipes(ctx context.Context, live side.Fence) error {
	var ids []string
	for _, t := range s.config.Tables {
		ids = append(ids, s.id("gate", t.Name))
	}
	wiped := doc("_id", doc("$in", ids), "step", side.GateWiped, "done", true)
	if len(ids) == 0 {
		return nil
	} else if found, err := s.control.CountDocuments(ctx, wiped); err != nil || found == 0 {
		return err
	}
	_, err := s.withTicket(ctx, ticketed{
		admit: func(v *view) error { return v.at(s.config.Migration, live) },
		work: func(ctx context.Context) error {
			_, err := s.control.UpdateMany(ctx, wiped, doc("$set", doc("step", side.GateClean)))
			return err
		},
	})
	return err
}

// joining returns the tables that a state has yet to take in.
func (s *Side) joining(st *state) []*record.Table {
	return slices.DeleteFunc(slices.Clone(s.config.Tables), func(t *record.Table) bool {
		return slices.Contains(st.Collections, t.Collection)
	})
}

// adopt gives a table that joins a live side the collection and the indexes that a copy would have.
func (s *Side) adopt(ctx context.Context, t *record.Table) error {
	c := s.collectionOf(t)
	if err := s.createMissing(ctx, []*record.Table{t}); err != nil {
		return err
	}
	fault, err := s.shardingObstacle(ctx, c)
	if err == nil && fault != "" {
		err = errors.New("its collection " + fault)
	}
	if err == nil {
		err = s.buildAll(ctx, c, gate{})
	}
	if hasCode(err, codeDuplicateKey) {
		err = errors.New("two of its documents have the same value in a unique index")
	}
	if err != nil {
		return fmt.Errorf("table %q: %w", t.Name, err)
	}
	return nil
}

// Unmigrated lists the other collections that hold documents.
func (s *Side) Unmigrated(ctx context.Context, known []string) (holding []string, err error) {
	names, err := s.db.ListCollectionNames(ctx, doc("type", doc("$ne", "view")))
	slices.Sort(names)
	for _, name := range names {
		if s.tables[name] != nil || strings.HasPrefix(name, mapping.ReservedPrefix) || strings.HasPrefix(name, "system.") {
			continue
		}
		if !slices.Contains(known, name) {
			if empty, err := s.isEmpty(ctx, name); err != nil {
				return nil, err
			} else if empty {
				continue
			}
		}
		holding = append(holding, name)
	}
	return holding, err
}

func (d *database) isEmpty(ctx context.Context, collection string) (bool, error) {
	err := d.db.Collection(collection).FindOne(ctx, doc(), options.FindOne().SetProjection(idOnly)).Err()
	return errors.Is(err, mongo.ErrNoDocuments), ignoringErr(err, mongo.ErrNoDocuments)
}
