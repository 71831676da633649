package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MoveGates starts the step, waits out the transactions that have not seen it,
// does its work and records that it is done.
func (s *Receiver) MoveGates(ctx context.Context, _ int, tables []*record.Table, to side.Gate) error {
	started := store.Gate{Generation: int64(to.Generation), Step: to.Step}
	if to.Step == side.GateOpen {
		if err := s.readyToOpen(ctx, tables, started.Generation); err != nil {
			return err
		}
	}
	tables, err := s.setGates(ctx, tables, started)
	if err != nil || len(tables) == 0 {
		return err
	}
	if err := s.Barrier(ctx, store.AbandonedAfter); err != nil {
		return err
	}
	if err := s.stageStep(ctx, tables, started); err != nil {
		return err
	}
	if to.Step == side.GateWiped {
		if err := s.shaper.CreateMissing(ctx, tables); err != nil {
			return err
		}
	}
	err = s.Unblocked(ctx, store.AbandonedAfter, func() error { return s.doSteps(ctx, tables, started) })
	if err != nil {
		return err
	}
	done := started
	done.Done = true
	if _, err = s.setGates(ctx, tables, done); err != nil || to.Step < side.GateClosed {
		return err
	}
	// Lanes keep their view until a barrier, and would go on taking the care that only a copy needs.
	if err := s.Barrier(ctx, store.AbandonedAfter); err != nil || to.Step == side.GateClean {
		return err
	}
	// Should this be cut off, the next step does the rest.
	return s.Unblocked(ctx, store.AbandonedAfter, func() error { return s.RemoveMarks(ctx, tables, s.admitIn(started.Generation)) })
}

// readyToOpen makes the collections that replay and the loads will need, if any of the tables has yet to open.
func (s *Receiver) readyToOpen(ctx context.Context, tables []*record.Table, generation int64) error {
	v, err := s.ViewOf(ctx, store.Scope{Tables: tables})
	if err != nil {
		return err
	}
	open := side.Gate{Generation: uint64(generation), Step: side.GateOpen}
	if !slices.ContainsFunc(tables, func(t *record.Table) bool { return short(v.Gates[t.Name], open) }) {
		return nil
	}
	if err := s.shaper.CreateNotes(ctx); err != nil {
		return err
	}
	return s.stage(ctx, s.mayBeStaged(tables), generation)
}

// short reports whether a gate has yet to finish a step.
func short(g store.Gate, of side.Gate) bool {
	order := g.At().Compare(of)
	return order < 0 || order == 0 && !g.Done
}

// setGates stores the gate for the tables that have yet to finish its step, and returns them.
func (s *Receiver) setGates(ctx context.Context, tables []*record.Table, to store.Gate) (moved []*record.Table, err error) {
	var stored map[string]store.Gate
	_, err = s.WithTicket(ctx, store.Ticketed{
		Scope: store.Scope{Tables: tables},
		Admit: func(v *store.View) error {
			if err := v.StandingBy(s.Config.Migration); err != nil {
				return err
			}
			moved, stored = nil, v.Gates
			for _, t := range tables {
				g := v.Gates[t.Name]
				if !short(g, to.At()) {
					continue
				}
				if g.At() != to.At() && to.Step != side.GateWiped && g != (store.Gate{Generation: to.Generation, Step: to.Step - 1, Done: true}) {
					return fmt.Errorf("the gate of table %q: %w", t.Name, side.ErrLostData)
				}
				moved = append(moved, t)
			}
			return nil
		},
		Work: func(ctx context.Context) (err error) {
			writes := s.gateWrites(moved, stored, to)
			// The copy that follows has all that replay passes over, but for the versions in between.
			listed := slices.DeleteFunc(slices.Clone(moved), func(t *record.Table) bool { return to.Done && !t.EveryVersion })
			if len(listed) > 0 && to.Step <= side.GateOpen {
				writes = append(writes, s.shaper.NoteWiping(record.Names(listed), to.Done || to.Step == side.GateOpen))
			}
			if len(writes) > 0 {
				_, err = s.Control.BulkWrite(ctx, writes)
			}
			return err
		},
	})
	return moved, err
}

// gateWrites inserts the gates that are new, and moves all the others in one write.
func (s *Receiver) gateWrites(tables []*record.Table, stored map[string]store.Gate, to store.Gate) (writes []mongo.WriteModel) {
	var ids []string
	for _, t := range tables {
		if _, exists := stored[t.Name]; exists {
			ids = append(ids, s.ID("gate", t.Name))
			continue
		}
		writes = append(writes, mongo.NewInsertOneModel().SetDocument(struct {
			ID   string     `bson:"_id"`
			Gate store.Gate `bson:",inline"`
		}{s.ID("gate", t.Name), to}))
	}
	if len(ids) > 0 {
		fields := store.Doc("generation", to.Generation, "step", to.Step, "done", to.Done)
		if to.Step == side.GateWiped {
			fields = append(fields, store.Doc(store.RoundField, int64(0), store.BesideField, false)...)
		} else if to.Step == side.GateOpen && stored[tables[0].Name].Step == side.GateWiped {
			fields = append(fields, store.Doc(store.BesideField, true)...)
		}
		writes = append(writes, mongo.NewUpdateManyModel().SetFilter(store.Doc("_id", store.Doc("$in", ids))).SetUpdate(store.Doc("$set", fields)))
	}
	return writes
}

// doSteps does the work of a step that has started.
func (s *Receiver) doSteps(ctx context.Context, tables []*record.Table, started store.Gate) error {
	if started.Step == side.GateWiped && s.Sharded() {
		if err := s.shaper.Refit(ctx, tables, started); err != nil {
			return err
		}
		if err := s.shaper.MoveWhole(ctx, tables); err != nil {
			return err
		}
	}
	if started.Step == side.GateClean {
		if err := s.RemoveMarks(ctx, tables, s.admitIn(started.Generation)); err != nil {
			return err
		}
	}
	return store.InParallel(ctx, tables, func(ctx context.Context, t *record.Table) error {
		err := s.doStep(ctx, s.CollectionOf(t), started)
		if halt, ok := errors.AsType[*side.MigrationError](err); ok && halt.Table != "" {
			return err
		} else if err != nil && !errors.Is(err, store.ErrGateMoved) {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
		return nil
	})
}

func (s *Receiver) doStep(ctx context.Context, c *store.Collection, step store.Gate) error {
	switch step.Step {
	case side.GateWiped:
		if err := s.shaper.DropUniqueIndexes(ctx, c, func(generation int64) bool { return generation < step.Generation }); err != nil {
			return err
		}
		if err := s.shaper.EnterNamesakes(ctx, c); err != nil {
			return err
		}
		if err := s.shaper.DropShardIndex(ctx, c); err != nil {
			return err
		}
		return s.Wipe(ctx, c, s.shaper.AdmitStep(c, step))
	case side.GateClean:
		return s.shaper.BuildIndexesOf(ctx, c, step)
	default:
		return nil
	}
}
