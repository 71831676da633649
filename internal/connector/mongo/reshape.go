package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Reshape takes in new tables. Documents need nothing for new columns.
func (s *Side) Reshape(ctx context.Context) error {
	if err := s.ShelveLeft(ctx); err != nil {
		return err
	}
	if err := s.DropOwnBars(ctx); err != nil {
		return err
	}
	st, err := s.ChangeState(ctx, func(st *store.State) error {
		if err := st.In(s.Config.Migration); err != nil {
			return err
		}
		if s.Outdated(st) {
			return store.ErrOldPlan
		}
		joining := s.joining(st)
		for _, t := range joining {
			st.Unplanned = append(st.Unplanned, t.Collection)
		}
		if st.Step == side.Live { // What the application has written there is the table's content.
			s.claim(st)
		}
		err := s.passes(ctx, func(ctx context.Context) ([]side.Problem, error) { return s.CollectionProblems(ctx, st) })
		s.claim(st)
		st.Departed = slices.DeleteFunc(slices.Clone(st.Collections), func(name string) bool { return s.Tables[name] != nil || slices.Contains(st.Left, name) })
		if err != nil || st.Step != side.Live {
			return err
		}
		return store.InParallel(ctx, joining, s.adopt)
	})
	if err != nil {
		return err
	}
	if st.Step == side.Live {
		if err := s.forgetWipes(ctx, st.Fence()); err != nil {
			return err
		}
	}
	if err := s.enrol(ctx, st, nil); err != nil {
		return err
	}
	if err := s.CreateMissing(ctx, s.Config.Tables); err != nil {
		return err
	}
	if err := s.FitValidators(ctx, s.Tables); err != nil || st.ExactFrom == 0 {
		return err
	}
	return s.SetImages(ctx, true)
}

// forgetWipes ends the gate of each table that was wiped as it left, and joins again on a live side. No copy follows that would.
func (s *Side) forgetWipes(ctx context.Context, live side.Fence) error {
	var ids []string
	for _, t := range s.Config.Tables {
		ids = append(ids, s.ID("gate", t.Name))
	}
	wiped := store.Doc("_id", store.Doc("$in", ids), "step", side.GateWiped, "done", true)
	if len(ids) == 0 {
		return nil
	} else if found, err := s.Control.CountDocuments(ctx, wiped); err != nil || found == 0 {
		return err
	}
	_, err := s.WithTicket(ctx, store.Ticketed{
		Admit: func(v *store.View) error { return v.At(s.Config.Migration, live) },
		Work: func(ctx context.Context) error {
			_, err := s.Control.UpdateMany(ctx, wiped, store.Doc("$set", store.Doc("step", side.GateClean)))
			return err
		},
	})
	return err
}

// joining returns the tables that a state has yet to take in.
func (s *Side) joining(st *store.State) []*record.Table {
	return slices.DeleteFunc(slices.Clone(s.Config.Tables), func(t *record.Table) bool {
		return slices.Contains(st.Collections, t.Collection)
	})
}

// adopt gives a table that joins a live side the collection and the indexes that a copy would have.
func (s *Side) adopt(ctx context.Context, t *record.Table) error {
	c := s.CollectionOf(t)
	if err := s.CreateMissing(ctx, []*record.Table{t}); err != nil {
		return err
	}
	fault, err := s.ShardingObstacle(ctx, c)
	if err == nil && fault != "" {
		err = errors.New("its collection " + fault)
	}
	if err == nil {
		err = s.BuildAll(ctx, c, store.Gate{})
	}
	if store.HasCode(err, store.CodeDuplicateKey) {
		err = errors.New("two of its documents have the same value in a unique index")
	}
	if err != nil {
		return fmt.Errorf("table %q: %w", t.Name, err)
	}
	return nil
}

// Unmigrated lists the other collections that hold documents.
func (s *Side) Unmigrated(ctx context.Context, known []string) (holding []string, err error) {
	names, err := s.DB.ListCollectionNames(ctx, store.Doc("type", store.Doc("$ne", "view")))
	slices.Sort(names)
	for _, name := range names {
		if s.Tables[name] != nil || slices.Contains(s.Config.Declared, name) || strings.HasPrefix(name, mapping.ReservedPrefix) || strings.HasPrefix(name, "system.") {
			continue
		}
		if !slices.Contains(known, name) {
			if empty, err := s.IsEmpty(ctx, name); err != nil {
				return nil, err
			} else if empty {
				continue
			}
		}
		holding = append(holding, name)
	}
	return holding, err
}

// RenewLog takes every shard as it is, and takes in the tables that have joined since a backup.
// It turns post-images back on, in case they are what was lost, and gives a restored shard its validators again.
func (s *Side) RenewLog(ctx context.Context, _ int) error {
	if err := s.Guards.ForgetCalls(ctx); err != nil {
		return err
	}
	if _, err := s.WholeFrom(ctx); err != nil {
		return err
	}
	v, err := s.View(ctx)
	if err != nil || v.In(s.Config.Migration) != nil {
		return err
	}
	if err := s.RepeatValidators(ctx, &v.State); err != nil {
		return err
	}
	switch {
	case len(s.joining(&v.State)) > 0:
		return s.Reshape(ctx)
	case v.ExactFrom == 0:
		return nil
	}
	return s.SetImages(ctx, true)
}
