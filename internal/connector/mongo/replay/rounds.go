package replay

import (
	"context"
	"maps"
	"path"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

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
	var ranges bson.A
	rounds, names := map[string]side.Round{}, map[string]string{}
	for _, t := range marking(v, tables, generation) {
		m := v.Markings[t.Name]
		rounds[t.Name], names[path.Base(s.listsOf(t))] = side.Round{Number: uint64(m.Round), Marked: !m.Beside}, t.Name
		ranges = append(ranges, s.listsBefore(t, m.Round+1))
	}
	if len(ranges) == 0 {
		return nil, nil
	}
	table := store.Doc("$arrayElemAt", bson.A{store.Doc("$split", bson.A{"$_id", "/"}), -2})
	for _, shelf := range s.shelves() {
		found, err := shelf.Aggregate(ctx, bson.A{store.Doc("$match", store.Doc("$or", ranges)), store.Doc("$group", store.Doc("_id", table))})
		listed, err := store.All[markList](ctx, found, err)
		if err != nil {
			return nil, err
		}
		for _, group := range listed {
			rounds[names[group.ID]] = side.Round{Number: rounds[names[group.ID]].Number, Marked: true}
		}
	}
	return rounds, nil
}

// BeginRounds implements side.Pruner. After its barrier no marker of an earlier round can be written, and no load that is too old can commit.
func (s *Receiver) BeginRounds(ctx context.Context, rounds map[*record.Table]uint64, generation uint64) error {
	if err := s.shaper.CreateNotes(ctx); err != nil { // An earlier release may have opened the gates.
		return err
	}
	tables := slices.Collect(maps.Keys(rounds))
	var before map[*record.Table]int64
	var writes []mongo.WriteModel
	_, err := s.WithTicket(ctx, store.Ticketed{
		Scope: store.Scope{Tables: tables},
		Admit: func(v *store.View) error {
			before, writes = map[*record.Table]int64{}, nil
			for _, t := range marking(v, tables, generation) {
				before[t] = int64(rounds[t]) - 1
				writes = append(writes, mongo.NewUpdateOneModel().SetFilter(store.Doc("_id", s.ID("gate", t.Name))).
					SetUpdate(store.Doc("$max", store.Doc(store.RoundField, int64(rounds[t])), "$set", store.Doc(store.BesideField, true))))
			}
			return v.StandingBy(s.Config.Migration)
		},
		Work: func(ctx context.Context) (err error) {
			if len(writes) > 0 {
				_, err = s.Control.BulkWrite(ctx, writes)
			}
			return err
		},
	})
	if err == nil {
		err = s.Barrier(ctx, store.AbandonedAfter)
	}
	if err != nil {
		return err
	}
	maps.DeleteFunc(before, func(_ *record.Table, round int64) bool { return round < 1 })
	// A later generation counts its rounds anew.
	return s.removeMarks(ctx, before, s.admitIn(int64(generation)))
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
