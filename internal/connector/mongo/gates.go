package mongo

import (
	"context"
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// errGateMoved ends a step's work that another caller has finished.
var errGateMoved = errors.New("the gate has moved on")

// MoveGates starts the step, waits out the transactions that have not seen it,
// does its work and records that it is done.
func (s *Side) MoveGates(ctx context.Context, _ int, tables []*record.Table, to side.Gate) error {
	started := gate{Generation: int64(to.Generation), Step: to.Step}
	tables, err := s.setGates(ctx, tables, started)
	if err != nil || len(tables) == 0 {
		return err
	}
	if err := s.barrier(ctx, abandonedAfter); err != nil {
		return err
	}
	if to.Step == side.GateWiped {
		if err := s.createMissing(ctx, tables); err != nil {
			return err
		}
	}
	err = s.unblocked(ctx, abandonedAfter, func() error {
		if to.Step == side.GateWiped {
			if err := s.dropShelved(ctx, tables); err != nil {
				return err
			}
		}
		if to.Step == side.GateWiped && s.sharded() {
			if err := s.refit(ctx, tables, started); err != nil {
				return err
			}
			if err := s.moveWhole(ctx, tables); err != nil {
				return err
			}
		}
		return inParallel(ctx, tables, func(ctx context.Context, t *record.Table) error {
			err := s.doStep(ctx, s.collectionOf(t), started)
			if halt, ok := errors.AsType[*side.MigrationError](err); ok && halt.Table != "" {
				return err
			} else if err != nil && !errors.Is(err, errGateMoved) {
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
	return s.barrier(ctx, abandonedAfter)
}

// setGates stores the gate for the tables that have yet to finish its step, and returns them.
func (s *Side) setGates(ctx context.Context, tables []*record.Table, to gate) (moved []*record.Table, err error) {
	var stored map[string]gate
	_, err = s.withTicket(ctx, ticketed{
		scope: scope{tables: tables},
		admit: func(v *view) error {
			if err := v.standingBy(s.config.Migration); err != nil {
				return err
			}
			moved, stored = nil, v.gates
			for _, t := range tables {
				g := v.gates[t.Name]
				order := g.at().Compare(to.at())
				if order > 0 || order == 0 && g.Done {
					continue
				}
				if order < 0 && to.Step != side.GateWiped && g != (gate{Generation: to.Generation, Step: to.Step - 1, Done: true}) {
					return fmt.Errorf("the gate of table %q: %w", t.Name, side.ErrLostData)
				}
				moved = append(moved, t)
			}
			return nil
		},
		work: func(ctx context.Context) (err error) {
			writes := s.gateWrites(moved, stored, to)
			if len(writes) > 0 && to.Step == side.GateWiped {
				writes = append(writes, s.noteWiping(moved, to.Done))
			}
			if len(writes) > 0 {
				_, err = s.control.BulkWrite(ctx, writes)
			}
			return err
		},
	})
	return moved, err
}

// gateWrites inserts the gates that are new, and moves all the others in one write.
func (s *Side) gateWrites(tables []*record.Table, stored map[string]gate, to gate) (writes []mongo.WriteModel) {
	var ids []string
	for _, t := range tables {
		if _, exists := stored[t.Name]; exists {
			ids = append(ids, s.id("gate", t.Name))
			continue
		}
		writes = append(writes, mongo.NewInsertOneModel().SetDocument(struct {
			ID   string `bson:"_id"`
			Gate gate   `bson:",inline"`
		}{s.id("gate", t.Name), to}))
	}
	if len(ids) > 0 {
		writes = append(writes, mongo.NewUpdateManyModel().SetFilter(doc("_id", doc("$in", ids))).SetUpdate(doc("$set", to)))
	}
	return writes
}

// noteWiping lists tables for replay to pass over, until their wipe is done. The
// wipe would otherwise lose every conflict over a hot key, and never end.
func (s *Side) noteWiping(tables []*record.Table, done bool) mongo.WriteModel {
	var names []string
	for _, t := range tables {
		names = append(names, t.Name)
	}
	update := doc("$addToSet", doc("tables", doc("$each", names)))
	if done {
		update = doc("$pullAll", doc("tables", names))
	}
	return mongo.NewUpdateOneModel().SetUpsert(!done).SetFilter(doc("_id", s.wipingID())).SetUpdate(update)
}

// admitStep lets a step's work go on until another caller has finished it.
func (s *Side) admitStep(c *collection, step gate) func(*view) error {
	return func(v *view) error {
		if err := v.standingBy(s.config.Migration); err != nil || v.gates[c.Table.Name] == step {
			return err
		}
		return errGateMoved
	}
}

func (s *Side) doStep(ctx context.Context, c *collection, step gate) error {
	admit := s.admitStep(c, step)
	switch step.Step {
	case side.GateWiped:
		if err := s.dropUniqueIndexes(ctx, c, func(generation int64) bool { return generation < step.Generation }); err != nil {
			return err
		}
		if err := s.enterNamesakes(ctx, c); err != nil {
			return err
		}
		if err := s.dropShardIndex(ctx, c); err != nil {
			return err
		}
		return s.wipe(ctx, c, admit)
	case side.GateClean:
		if err := s.removeMarks(ctx, c, admit); err != nil {
			return err
		}
		return s.buildIndexes(ctx, c, step)
	default:
		return nil
	}
}
