package replay

import (
	"context"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file drops markers while their table is still being loaded: see side.Pruner.

// marking returns those of the tables that leave markers in a generation.
func marking(v *store.View, tables []*record.Table, generation uint64) []*record.Table {
	return slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool {
		g := v.Gates[t.Name]
		return !g.Marking() || g.At().Generation != generation
	})
}

// Rounds implements side.Pruner.
func (s *Receiver) Rounds(ctx context.Context, tables []*record.Table, generation uint64) (map[string]side.Round, error) {
	v, err := s.ViewOf(ctx, store.Scope{Tables: tables})
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	rounds := map[string]side.Round{}
	return rounds, store.InParallel(ctx, marking(v, tables, generation), func(ctx context.Context, t *record.Table) error {
		m := v.Markings[t.Name]
		round := side.Round{Number: uint64(m.Round), Marked: !m.Beside}
		for _, shelf := range s.shelves() {
			err := shelf.FindOne(ctx, s.listsBefore(t, m.Round+1), options.FindOne().SetProjection(store.IDOnly)).Err()
			if store.IgnoringErr(err, mongo.ErrNoDocuments) != nil {
				return err
			}
			round.Marked = round.Marked || err == nil
		}
		mu.Lock()
		defer mu.Unlock()
		rounds[t.Name] = round
		return nil
	})
}

// NextRound implements side.Pruner. After its barrier no marker of an earlier round can be written, and no load that is too old can commit.
func (s *Receiver) NextRound(ctx context.Context, tables []*record.Table, generation uint64) (map[string]uint64, error) {
	if err := s.shaper.CreateNotes(ctx); err != nil { // An earlier release may have opened the gates.
		return nil, err
	}
	var rounds map[string]uint64
	var before map[*record.Table]int64
	_, err := s.WithTicket(ctx, store.Ticketed{
		Scope: store.Scope{Tables: tables},
		Admit: func(v *store.View) error {
			rounds, before = map[string]uint64{}, map[*record.Table]int64{}
			for _, t := range marking(v, tables, generation) {
				before[t] = v.Markings[t.Name].Round
				rounds[t.Name] = uint64(before[t] + 1)
			}
			return v.StandingBy(s.Config.Migration)
		},
		Work: func(ctx context.Context) error {
			ids := []string{}
			for name := range rounds {
				ids = append(ids, s.ID("gate", name))
			}
			_, err := s.Control.UpdateMany(ctx, store.Doc("_id", store.Doc("$in", ids)), store.Doc("$inc", store.Doc(store.RoundField, int64(1)), "$set", store.Doc(store.BesideField, true)))
			return err
		},
	})
	if err == nil {
		err = s.Barrier(ctx, store.AbandonedAfter)
	}
	if err != nil {
		return nil, err
	}
	// A later generation counts its rounds anew.
	return rounds, s.removeMarks(ctx, before, s.admitIn(int64(generation)))
}

// admitIn admits work on the tables whose gates are of a generation.
func (s *Receiver) admitIn(generation int64) func(*record.Table, *store.View) error {
	return func(t *record.Table, v *store.View) error {
		if err := v.StandingBy(s.Config.Migration); err != nil || v.Gates[t.Name].Generation == generation {
			return err
		}
		return store.ErrGateMoved
	}
}
