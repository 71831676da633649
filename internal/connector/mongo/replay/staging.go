package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file takes a staged table through the steps of its gate: see side.Stager, and journal/loads-that-replay-never-meets.md.

// settlingPoll is the time between two looks at the lanes' progress with their notes.
const settlingPoll = 40 * time.Millisecond

var errStaged = errors.New("the table's loads go to its staging collection")

// stageStep does a step's work for those of the tables that may be staged.
func (s *Receiver) stageStep(ctx context.Context, tables []*record.Table, step store.Gate) error {
	if tables = s.mayBeStaged(tables); len(tables) == 0 {
		return nil
	}
	switch step.Step {
	case side.GateWiped:
		return s.unstage(ctx, tables, step.Generation)
	case side.GateClosed:
		staged, err := s.stagingsOf(ctx, tables, func(g store.Staging) bool { return g.Generation == step.Generation })
		if err == nil {
			err = s.land(ctx, tables, staged)
		}
		if err != nil {
			return err
		}
		return s.settle(ctx, staged)
	default:
		return nil
	}
}

func (s *Receiver) mayBeStaged(tables []*record.Table) []*record.Table {
	return slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool { return s.Config.Placement.Staged[t.Name] == 0 })
}

func (s *Receiver) stagingsOf(ctx context.Context, tables []*record.Table, wanted func(store.Staging) bool) (staged []store.Staging, _ error) {
	v, err := s.ViewOf(ctx, store.Scope{})
	if err != nil {
		return nil, err
	}
	for _, t := range tables {
		if g := v.StagingOf(t.Name); g.Stage != 0 && wanted(g) {
			staged = append(staged, g)
		}
	}
	return staged, nil
}

// unstage removes all that earlier generations have left, so that none of their renames can follow.
func (s *Receiver) unstage(ctx context.Context, tables []*record.Table, generation int64) error {
	if err := s.shaper.DropStagingBefore(ctx, tables, generation); err != nil {
		return err
	}
	stale, err := s.stagingsOf(ctx, tables, func(g store.Staging) bool { return g.Generation < generation })
	if err == nil {
		err = store.InParallel(ctx, stale, s.dropNotes)
	}
	if err != nil {
		return err
	}
	return s.forget(ctx, stale)
}

// Stage implements side.Stager.
func (s *Receiver) Stage(ctx context.Context, tables []*record.Table, generation uint64) error {
	return s.stage(ctx, s.mayBeStaged(tables), int64(generation))
}

// stage comes before the tables' gates open. A lane thus goes from passing over their changes straight to noting them.
func (s *Receiver) stage(ctx context.Context, tables []*record.Table, generation int64) error {
	if len(tables) == 0 {
		return nil
	}
	wiped := store.Gate{Generation: generation, Step: side.GateWiped, Done: true}
	v, err := s.ViewOf(ctx, store.Scope{Tables: tables})
	if err != nil {
		return err
	}
	if tables = slices.DeleteFunc(tables, func(t *record.Table) bool { return v.Gates[t.Name] != wiped || v.StagingOf(t.Name).Stage != 0 }); len(tables) == 0 {
		return nil
	}
	staged, err := s.shaper.CreateStaging(ctx, tables, generation)
	if err != nil {
		return err
	}
	return s.changeStagings(ctx, tables, staged, func(v *store.View, g store.Staging) bson.D {
		if v.Gates[g.Table] != wiped || v.StagingOf(g.Table).Stage != 0 {
			return nil
		}
		return store.Doc("$push", store.Doc("staged", g))
	})
}

// changeStagings stores the updates that change returns for some records, given a view with the tables' gates.
func (s *Receiver) changeStagings(ctx context.Context, tables []*record.Table, staged []store.Staging, change func(*store.View, store.Staging) bson.D) error {
	if len(staged) == 0 {
		return nil
	}
	var writes []mongo.WriteModel
	_, err := s.WithTicket(ctx, store.Ticketed{
		Scope: store.Scope{Tables: tables},
		Admit: func(v *store.View) error {
			writes = nil
			for _, g := range staged {
				if update := change(v, g); update != nil {
					writes = append(writes, mongo.NewUpdateOneModel().SetFilter(store.Doc("_id", s.WipingID())).SetUpdate(update))
				}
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
	return err
}

// land renames the staging collections, and hands their notes to the lanes.
func (s *Receiver) land(ctx context.Context, tables []*record.Table, staged []store.Staging) error {
	if len(staged) == 0 {
		return nil
	}
	err := store.InParallel(ctx, staged, func(ctx context.Context, g store.Staging) error {
		if g.Stage != store.Loading {
			return nil
		}
		// A table whose gate has moved on is being wiped, and its record is about to go.
		return store.IgnoringErr(s.shaper.RenameStaging(ctx, s.collectionOf(tables, g), g), store.ErrGateMoved)
	})
	// A lane that took its notes while it could still act on an earlier stage would note nothing for the next change.
	for stage := store.Renamed; err == nil && stage <= store.Landed; stage++ {
		err = s.changeStagings(ctx, tables, staged, func(v *store.View, g store.Staging) bson.D {
			at := slices.IndexFunc(v.Staged, func(stored store.Staging) bool { return stored.UUID.Equal(g.UUID) })
			if at < 0 || v.Gates[g.Table].Generation != g.Generation {
				return nil
			}
			return store.Doc("$max", store.Doc(fmt.Sprint("staged.", at, ".stage"), stage))
		})
		if err == nil {
			err = s.Barrier(ctx, store.AbandonedAfter)
		}
	}
	return err
}

func (s *Receiver) collectionOf(tables []*record.Table, g store.Staging) *store.Collection {
	return s.CollectionOf(tables[slices.IndexFunc(tables, func(t *record.Table) bool { return t.Name == g.Table })])
}

// settle waits until the lanes have read every noted key again, and have then passed all that they read.
func (s *Receiver) settle(ctx context.Context, staged []store.Staging) error {
	if len(staged) == 0 {
		return nil
	}
	var read side.Cursors
	err := retry.Fixed(settlingPoll).Until(ctx, func() (bool, error) {
		if read == nil {
			if left, err := s.hasNotes(ctx, staged); left || err != nil {
				return err != nil, err
			}
		}
		cursors, err := s.Cursors(ctx, 0)
		if err != nil {
			return true, err
		} else if read == nil {
			read = cursors
		}
		for lane, then := range read {
			if then.Seen != 0 && cursors[lane].Position.Before(side.EndOf(then.Seen)) {
				return false, nil
			}
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return s.forget(ctx, staged)
}

func (s *Receiver) forget(ctx context.Context, staged []store.Staging) error {
	return s.changeStagings(ctx, nil, staged, func(_ *store.View, g store.Staging) bson.D {
		return store.Doc("$pull", store.Doc("staged", store.Doc("uuid", g.UUID)))
	})
}

// BoundNotes implements side.Stager. It also ends a landing that was cut off, and fails for a staging collection that is gone.
func (s *Receiver) BoundNotes(ctx context.Context, tables []*record.Table) error {
	staged, err := s.stagingsOf(ctx, tables, func(g store.Staging) bool { return g.Stage != store.Landed })
	if err != nil {
		return err
	}
	var due []store.Staging
	for _, g := range staged {
		renamed, err := s.shaper.HasRenamed(ctx, s.collectionOf(tables, g), g)
		if errors.Is(err, store.ErrGateMoved) {
			continue
		} else if err != nil {
			return err
		}
		notes, err := s.countNotes(ctx, g)
		if err != nil {
			return err
		} else if renamed || notes > s.Config.Placement.Staged[g.Table] {
			slog.Info("a table has changed so much during its copy that the rest is loaded under its own name", "table", g.Table, "notes", notes)
			due = append(due, g)
		}
	}
	return s.land(ctx, tables, due)
}

// NotesDue implements side.Stager.
func (s *Receiver) NotesDue(ctx context.Context, t *record.Table) (int64, error) {
	staged, err := s.stagingsOf(ctx, []*record.Table{t}, func(g store.Staging) bool { return g.Stage == store.Landed })
	if err != nil || len(staged) == 0 {
		return 0, err
	}
	return s.countNotes(ctx, staged[0])
}

// Land implements side.Stager.
func (s *Receiver) Land(ctx context.Context, tables []*record.Table) error {
	renamed, err := s.RenameStaged(ctx, tables)
	if err != nil {
		return err
	}
	return s.land(ctx, tables, renamed)
}

// RenameStaged returns the records of the staging collections that it has given their tables' names. It passes over those that can never have them.
func (s *Receiver) RenameStaged(ctx context.Context, tables []*record.Table) (renamed []store.Staging, _ error) {
	if tables = s.mayBeStaged(tables); len(tables) == 0 {
		return nil, nil
	}
	// A restore can bring records back to a live side, whose writes a rename would drop.
	if v, err := s.ViewOf(ctx, store.Scope{}); err != nil || v.StandingBy(s.Config.Migration) != nil {
		return nil, err
	}
	staged, err := s.stagingsOf(ctx, tables, func(g store.Staging) bool { return g.Stage != store.Landed })
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = store.InParallel(ctx, staged, func(ctx context.Context, g store.Staging) error {
		err := s.shaper.RenameStaging(ctx, s.collectionOf(tables, g), g)
		if _, lasts := errors.AsType[*side.MigrationError](err); lasts || errors.Is(err, shape.ErrDroppedInCopy) || errors.Is(err, store.ErrGateMoved) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		renamed = append(renamed, g)
		return err
	})
	return renamed, err
}

// aim sends a load to its table's staging collection, if there is one. Nothing but that collection's UUID need refuse it.
func (l *loader) aim(ctx context.Context) (context.Context, error) {
	s, name := l.side, l.collection.Table.Name
	if l.into = l.collection.Collection; s.Config.Placement.Staged[name] == 0 {
		return ctx, nil
	}
	v, err := s.RecentView(ctx, func(v *store.View) bool { return l.admitAny(v) == nil })
	if err != nil {
		return ctx, err
	}
	if g := v.StagingOf(name); g.Stage == store.Loading && l.admitAny(v) == nil {
		l.staging, l.into = &g, l.into.Named(s.StagingPrefix()+g.Label())
		return v.Bypassing(ctx), nil
	}
	return ctx, nil
}

// admit keeps a transaction from loading rows that the rename would drop.
func (l *loader) admit(v *store.View) error {
	err := l.admitAny(v)
	if err == nil && v.StagingOf(l.collection.Table.Name).Stage == store.Loading {
		return errStaged
	}
	return err
}

// storeStaged fails if the staging collection is gone, but not before it has found out where the next try must go.
func (l *loader) storeStaged(ctx context.Context, part part) error {
	taken, err := l.into.InsertPlainly(ctx, l.side.Sessions, part.Insertion, l.staging.UUID)
	if errors.Is(err, documents.ErrOtherCollection) {
		v, failure := l.side.RecentView(ctx, func(*store.View) bool { return false })
		if failure == nil {
			failure = l.admitAny(v)
		}
		if failure != nil {
			return failure
		}
	}
	if l.discarded.Add(int64(taken)); err == nil && l.moved != nil {
		l.moved()
	}
	return err
}
