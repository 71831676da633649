package replay

import (
	"context"
	"errors"
	"fmt"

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
		if err := s.stage(ctx, s.mayBeStaged(tables), started.Generation); err != nil {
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
	err = s.Unblocked(ctx, store.AbandonedAfter, func() error {
		if to.Step == side.GateWiped && s.Sharded() {
			if err := s.shaper.Refit(ctx, tables, started); err != nil {
				return err
			}
			if err := s.shaper.MoveWhole(ctx, tables); err != nil {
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
	})
	if err != nil {
		return err
	}
	done := started
	done.Done = true
	if _, err = s.setGates(ctx, tables, done); err != nil || to.Step != side.GateClean {
		return err
	}
	// Lanes keep their view until a barrier, and would go on taking the care that only a copy needs.
	return s.Barrier(ctx, store.AbandonedAfter)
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
				order := g.At().Compare(to.At())
				if order > 0 || order == 0 && g.Done {
					continue
				}
				if order < 0 && to.Step != side.GateWiped && g != (store.Gate{Generation: to.Generation, Step: to.Step - 1, Done: true}) {
					return fmt.Errorf("the gate of table %q: %w", t.Name, side.ErrLostData)
				}
				moved = append(moved, t)
			}
			return nil
		},
		Work: func(ctx context.Context) (err error) {
			writes := s.gateWrites(moved, stored, to)
			if len(writes) > 0 && to.Step == side.GateWiped {
				writes = append(writes, s.shaper.NoteWiping(record.Names(moved), to.Done))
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
		writes = append(writes, mongo.NewUpdateManyModel().SetFilter(store.Doc("_id", store.Doc("$in", ids))).SetUpdate(store.Doc("$set", to)))
	}
	return writes
}

func (s *Receiver) doStep(ctx context.Context, c *store.Collection, step store.Gate) error {
	admit := s.shaper.AdmitStep(c, step)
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
		return s.Wipe(ctx, c, admit)
	case side.GateClean:
		if err := s.RemoveMarks(ctx, c, admit); err != nil {
			return err
		}
		return s.shaper.BuildIndexesOf(ctx, c, step)
	default:
		return nil
	}
}
