package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// imagesBeforeSwitch is how many collections of a replica set can have their
// post-images turned on just before a switch, at about a millisecond each.
const imagesBeforeSwitch = 32

// Prepare records the migration, makes the collections and closes them to the application. A small table gets its own from its first wipe.
func (s *Side) Prepare(ctx context.Context) error {
	v, err := s.View(ctx)
	if err != nil {
		return err
	}
	if v.Migration == s.Config.Migration && v.Prepared {
		return v.In(s.Config.Migration)
	}
	if v.Migration != s.Config.Migration && v.Ended {
		if err := s.CompleteAbort(ctx, &v.State); err != nil {
			return err
		}
		if v, err = s.View(ctx); err != nil {
			return err
		}
	}
	if s.Config.Restored {
		if err := s.keepIntruders(ctx); err != nil {
			return err
		}
	}
	st, err := s.takeOver(ctx, v)
	if err != nil {
		return err
	}
	if err := s.furnish(ctx, st); err != nil {
		return err
	}
	if err := s.FitBlock(ctx, st); err != nil {
		return err
	}
	_, err = s.ChangeState(ctx, func(st *store.State) error {
		st.Prepared = true
		return st.In(s.Config.Migration)
	})
	return err
}

// furnish makes the guards, and the collections that are not left to the copy.
func (s *Side) furnish(ctx context.Context, st *store.State) error {
	if len(s.Config.Placement.Small) == 0 && !s.ValidatesEarly() {
		var making errgroup.Group // each shards a collection, which takes a third of a second
		making.Go(func() error { return s.Guards.Create(ctx) })
		making.Go(func() error { return s.enrol(ctx, st, s.Config.Tables) })
		return making.Wait()
	}
	if err := s.Guards.Create(ctx); err != nil {
		return err
	}
	if err := s.ExemptReplayEarly(ctx, st); err != nil {
		return err
	}
	tables, err := s.PutOffSmall(ctx)
	if err != nil {
		return err
	}
	return s.enrol(ctx, st, tables)
}

// takeOver stores the state of this migration in place of the one that v shows.
func (s *Side) takeOver(ctx context.Context, v *store.View) (*store.State, error) {
	if v.Migration != s.Config.Migration {
		if err := s.passes(ctx, s.Check); err != nil {
			return nil, err
		}
	}
	var err error
	if v.Revision == 0 {
		err = s.createState(ctx)
	} else if v.Migration != s.Config.Migration {
		err = s.readyToSucceed(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.ChangeState(ctx, func(st *store.State) error {
		if st.Revision == 0 || st.Migration != s.Config.Migration && st.Revision != v.Revision {
			return store.ErrOtherMigration // what Check saw is no longer so
		}
		return s.begin(st)
	})
}

// begin makes the state this migration's, unless it is already.
func (s *Side) begin(st *store.State) error {
	switch {
	case st.Revision > 0 && st.Migration == s.Config.Migration:
		return st.In(s.Config.Migration)
	case slices.Contains(st.Past, s.Config.Migration):
		return errors.New("the database has left this migration")
	case st.Revision > 0 && !st.Ended:
		return store.ErrOtherMigration
	}
	next := store.State{Migration: s.Config.Migration, Step: side.Standby, Plan: int64(s.Config.PlanRevision), PlanAlone: int64(s.Config.PlanRevision)}
	next.Block = st.Block
	next.Block.Used, next.Block.Standing = false, s.Config.GatewayFence
	if st.Revision > 0 {
		next.Past = slices.Concat(st.Past, []string{st.Migration})
	}
	next.Dropping, next.Unused = st.Dropping, slices.Compact(slices.Sorted(slices.Values(slices.Concat(st.Unused, st.Released))))
	*st = next
	s.claim(st)
	return nil
}

func (s *Side) claim(st *store.State) {
	for name := range s.Tables {
		st.Collections = append(st.Collections, name)
	}
	slices.Sort(st.Collections)
	st.Collections = slices.Compact(st.Collections)
}

// enrol makes the tables' collections and brings them under the fence.
func (s *Side) enrol(ctx context.Context, st *store.State, tables []*record.Table) error {
	if _, err := s.FenceUsers(ctx, st); err != nil {
		return err
	}
	if err := s.Routers.Refresh(ctx); err != nil {
		return err
	}
	if !st.Prepared {
		if err := s.keepIntruders(ctx); err != nil {
			return err
		}
	}
	if st.Step == side.Standby {
		if err := s.DropPlaceholders(ctx); err != nil {
			return err
		}
	}
	return s.CreateCollections(ctx, tables)
}

// Rehearse checks the rights and the routers, and tries a transaction and the
// log. It sets post-images if that would take ReadyToSeal too long.
func (s *Side) Rehearse(ctx context.Context) error {
	if err := s.refuseUnfenceable(ctx); err != nil {
		return err
	}
	if err := s.passes(ctx, s.dataProblems); err != nil {
		return err
	}
	if err := s.Keeping(ctx, s.KeepUsers, s.RehearseBlock); err != nil {
		return err
	}
	now, err := s.WithTicket(ctx, store.Ticketed{
		Admit: func(v *store.View) error { return v.In(s.Config.Migration) },
		Work:  func(context.Context) error { return nil },
	})
	if err != nil {
		return err
	}
	if s.Sharded() || len(s.Tables) > imagesBeforeSwitch {
		if err := s.SetImages(ctx, true); err != nil {
			return err
		}
	}
	log, err := s.OpenLog(ctx, side.LogRequest{After: side.EndOf(now)})
	if err == nil {
		log.Close()
	}
	return err
}

// ReadyToSeal restores the rules, makes the gateway's locks, and turns post-images and validators on. That waits for every transaction on a
// collection, a reader's too, and so must not be left to the pause.
func (s *Side) ReadyToSeal(ctx context.Context) error {
	v, err := s.CurrentView(ctx, store.Scope{})
	if err == nil {
		err = s.ShelveLeft(ctx)
	}
	if err == nil {
		err = s.Keeping(ctx, s.ReadyToLift)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(s.RefuseOthersBlock(ctx, &v.State), s.RefuseResharded(ctx), s.RefuseOwnValidators(ctx), s.RestoreRules(ctx), s.Locks.Create(ctx)); err != nil {
		return err
	}
	if err := s.releaseDeparted(ctx); err != nil {
		return err
	}
	if err := errors.Join(s.SetImages(ctx, true), s.SetValidators(ctx, store.RefusesUnfit, s.Tables)); err != nil {
		return fmt.Errorf("turn on post-images and validators, which waits for every open transaction on the collections: %w", err)
	}
	return nil
}

// Retire ends the migration.
func (s *Side) Retire(ctx context.Context, live bool) error {
	if err := errors.Join(s.LiftForgotten(ctx), s.shutOut(ctx), s.AwaitMaking(ctx)); err != nil {
		return err
	}
	// What has been staged goes the way of any copy. No rename may follow the end, which notes each collection's UUID.
	if _, err := s.RenameStaged(ctx, s.Config.Tables); err != nil {
		return err
	}
	if !live && !s.Config.CopySpent {
		if _, err := s.KeepStaged(ctx, s.Config.Tables, true); err != nil {
			return err
		}
	}
	if err := s.DropAllStaging(ctx); err != nil {
		return err
	}
	st, err := s.end(ctx, live)
	if err == nil {
		err = s.cleanUp(ctx, st)
	}
	if err != nil {
		return store.IgnoringErr(err, store.ErrOtherMigration)
	}
	if err := s.Sessions.EndAll(ctx, access.Grace); err != nil || !st.HasReleased() {
		return err
	}
	return s.dropState(ctx)
}

// end stores that the migration has ended, and how.
func (s *Side) end(ctx context.Context, live bool) (*store.State, error) {
	v, err := s.View(ctx)
	if err != nil {
		return nil, err
	}
	catalog, err := s.Catalog(ctx)
	leavesCopy := true
	if err == nil && s.Config.NeverRan && !slices.ContainsFunc(s.Config.Tables, func(t *record.Table) bool {
		return shape.Placeholder(catalog[t.Collection]) || shape.HadCopy(&v.State, catalog, t.Collection)
	}) {
		leavesCopy, err = s.holdsRows(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.ChangeState(ctx, func(st *store.State) error {
		if st.Revision == 0 || st.Migration != s.Config.Migration {
			return store.ErrOtherMigration
		}
		switch {
		case st.Ended:
		case live:
			st.Step = side.Live
		case leavesCopy:
			st.Step = side.Retired
			s.NoteCopies(st, catalog)
		default:
			st.Step, st.Collections = side.Live, nil
		}
		st.Ended = true
		return nil
	})
}

// cleanUp leaves the users their own roles, and the collections open if the side is live, and otherwise shelved.
func (s *Side) cleanUp(ctx context.Context, st *store.State) error {
	if err := s.Barrier(ctx, access.Grace); err != nil {
		return err
	}
	if err := s.DropAllStaging(ctx); err != nil { // a leader may have staged a table since the first time
		return err
	}
	if err := s.Unblock(ctx, st); err != nil {
		return err
	}
	live := st.HasReleased() && len(st.Collections) > 0
	if !st.HasReleased() && !st.Shelved {
		if err := s.Restrict(ctx, st); err != nil {
			return err
		}
		if err := s.tidy(ctx, false, s.ValidatedLate()); err != nil {
			return err
		}
	}
	if err := errors.Join(s.DropZones(ctx), s.DropSpentCopies(ctx, st)); err != nil {
		return err
	}
	if err := s.CompleteAbort(ctx, st); err != nil {
		return err
	}
	if err := s.Access(st).Release(ctx); err != nil {
		return err
	}
	if st.HasReleased() {
		if err := errors.Join(s.tidy(ctx, live, s.Tables), s.tidyDeparted(ctx, st)); err != nil {
			return err
		}
	}
	if live {
		if err := store.InParallel(ctx, s.Config.Tables, s.removeRetired); err != nil {
			return err
		}
	}
	return s.removeControl(ctx, live)
}

// tidy removes the markers, the post-image setting, and what no live collection's indexes need of some collections' validators.
func (s *Side) tidy(ctx context.Context, live bool, validated map[string]*store.Collection) error {
	admit := func(_ *record.Table, v *store.View) error {
		if v.Migration != s.Config.Migration {
			return store.ErrOtherMigration
		}
		return nil
	}
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(slices.Clone(s.Config.Tables), func(t *record.Table) bool { return shape.Placeholder(catalog[t.Collection]) })
	// With no tickets left, another call has done all this.
	if err := store.IgnoringErr(s.RemoveMarks(ctx, tables, admit), side.ErrNotPrepared); err != nil {
		return err
	}
	level := map[bool]store.Vigilance{true: store.RefusesSpellings, false: store.RefusesNothing}[live]
	return errors.Join(s.SetImages(ctx, false), s.SetValidators(ctx, level, validated))
}

// removeControl removes the control documents, and locks that are idle or quick to make.
func (s *Side) removeControl(ctx context.Context, live bool) error {
	return s.Unblocked(ctx, store.AbandonedAfter, func() error {
		_, err := s.Control.DeleteMany(ctx, store.Doc("_id", store.Under(s.Config.Migration+"/")))
		if err == nil {
			err = s.DropClaims(ctx, live)
		}
		if err == nil && s.Config.Placement.Shards > 0 {
			err = s.DB.Collection(s.NotesName()).Drop(ctx)
		}
		if err == nil && !live {
			err = s.dropUnfinishedCounters(ctx)
		}
		if err != nil {
			return err
		}
		// The gateway goes on writing, and a sharded cluster makes no collection while a config server is behind.
		if s.Sharded() && (live || len(s.Config.MovedUsers) > 0) {
			return s.Guards.Drop(ctx)
		}
		return errors.Join(s.Guards.Drop(ctx), s.Locks.Drop(ctx))
	})
}

// RetainedBytes is zero: nothing can hold MongoDB's oplog back.
func (s *Side) RetainedBytes(context.Context) (int64, error) { return 0, nil }
