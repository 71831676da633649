package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// imagesBeforeSwitch is how many collections of a replica set can have their
// post-images turned on just before a switch, at about a millisecond each.
const imagesBeforeSwitch = 32

var errOtherMigration = errors.New("the database is in another migration")

// Prepare records the migration, makes the collections and closes them to the application.
func (s *Side) Prepare(ctx context.Context) error {
	v, err := s.view(ctx)
	if err != nil {
		return err
	}
	if v.Migration == s.config.Migration && v.Prepared {
		return v.in(s.config.Migration)
	}
	if v.Migration != s.config.Migration && v.Ended {
		if err := s.fence.completeAbort(ctx, &v.state); err != nil {
			return err
		}
		if v, err = s.view(ctx); err != nil {
			return err
		}
	}
	if s.config.Restored {
		if err := s.keepIntruders(ctx); err != nil {
			return err
		}
	}
	st, err := s.takeOver(ctx, v)
	if err != nil {
		return err
	}
	var making errgroup.Group // each shards a collection, which takes a third of a second
	making.Go(func() error { return s.guards.Create(ctx) })
	making.Go(func() error { return s.enrol(ctx, st, s.config.Tables) })
	if err := making.Wait(); err != nil {
		return err
	}
	if err := s.fence.fitBlock(ctx, st); err != nil {
		return err
	}
	_, err = s.changeState(ctx, func(st *state) error {
		st.Prepared = true
		return st.in(s.config.Migration)
	})
	return err
}

// takeOver stores the state of this migration in place of the one that v shows.
func (s *Side) takeOver(ctx context.Context, v *view) (*state, error) {
	if v.Migration != s.config.Migration {
		if err := s.passes(ctx, s.Check); err != nil {
			return nil, err
		}
	}
	var err error
	if v.Revision == 0 {
		err = s.createState(ctx)
	} else if v.Migration != s.config.Migration {
		err = s.readyToSucceed(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.changeState(ctx, func(st *state) error {
		if st.Revision == 0 || st.Migration != s.config.Migration && st.Revision != v.Revision {
			return errOtherMigration // what Check saw is no longer so
		}
		return s.begin(st)
	})
}

// begin makes the state this migration's, unless it is already.
func (s *Side) begin(st *state) error {
	switch {
	case st.Revision > 0 && st.Migration == s.config.Migration:
		return st.in(s.config.Migration)
	case slices.Contains(st.Past, s.config.Migration):
		return errors.New("the database has left this migration")
	case st.Revision > 0 && !st.Ended:
		return errOtherMigration
	}
	next := state{Migration: s.config.Migration, Step: side.Standby, Plan: int64(s.config.PlanRevision), PlanAlone: int64(s.config.PlanRevision)}
	next.Block, next.Asked = st.Block, true
	next.Block.Standing = s.config.GatewayFence
	if st.Revision > 0 {
		next.Past = slices.Concat(st.Past, []string{st.Migration})
	}
	next.Dropping, next.Unused = st.Dropping, slices.Compact(slices.Sorted(slices.Values(slices.Concat(st.Unused, st.Released))))
	*st = next
	s.claim(st)
	return nil
}

func (s *Side) claim(st *state) {
	for name := range s.tables {
		st.Collections = append(st.Collections, name)
	}
	slices.Sort(st.Collections)
	st.Collections = slices.Compact(st.Collections)
}

// enrol makes the tables' collections and brings them under the fence.
func (s *Side) enrol(ctx context.Context, st *state, tables []*record.Table) error {
	if _, err := s.fence.fenceUsers(ctx, st); err != nil {
		return err
	}
	if err := s.routers.Refresh(ctx); err != nil {
		return err
	}
	if !st.Prepared {
		if err := s.keepIntruders(ctx); err != nil {
			return err
		}
	}
	if st.Step == side.Standby {
		if err := s.dropPlaceholders(ctx); err != nil {
			return err
		}
	}
	return s.createCollections(ctx, tables)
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
	if err := s.fence.keeping(ctx, s.fence.keepUsers); err != nil {
		return err
	}
	now, err := s.withTicket(ctx, ticketed{
		admit: func(v *view) error { return v.in(s.config.Migration) },
		work:  func(context.Context) error { return nil },
	})
	if err != nil {
		return err
	}
	if s.sharded() || len(s.tables) > imagesBeforeSwitch {
		if err := s.setImages(ctx, true); err != nil {
			return err
		}
	}
	log, err := s.OpenLog(ctx, side.LogRequest{After: side.EndOf(now)})
	if err == nil {
		log.Close()
	}
	return err
}

// ReadyToSeal restores the rules, makes the gateway's locks, raises the shutters, and turns post-images and validators on. That waits for every transaction on a
// collection, a reader's too, and so must not be left to the pause.
func (s *Side) ReadyToSeal(ctx context.Context) error {
	v, err := s.currentView(ctx, scope{})
	if err == nil {
		err = s.fence.shelveLeft(ctx)
	}
	if err == nil && v.Bypass && s.fence.wantsShut(&v.state) {
		err = s.fence.refuseStaleConfig(ctx)
	}
	if err == nil && !v.wantsBlock() { // If Tidemark has lost the right to lift it, the opening would fail after the decision.
		err = s.fence.unblock(ctx, &v.state)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(s.fence.refuseOthersBlock(ctx, &v.state), s.refuseResharded(ctx), s.refuseOwnValidators(ctx), s.RestoreRules(ctx), s.locks.Create(ctx)); err != nil {
		return err
	}
	if err := s.ajar(ctx, func() error {
		return errors.Join(s.setImages(ctx, true), s.setValidators(ctx, refusesUnfit, s.tables))
	}); err != nil {
		return fmt.Errorf("turn on post-images and validators, which waits for every open transaction on the collections: %w", err)
	}
	return nil
}

// Retire ends the migration.
func (s *Side) Retire(ctx context.Context, live bool) error {
	if err := errors.Join(s.fence.liftForgotten(ctx), s.shutOut(ctx)); err != nil {
		return err
	}
	st, err := s.end(ctx, live)
	if err == nil {
		err = s.cleanUp(ctx, st)
	}
	if err != nil {
		return ignoringErr(err, errOtherMigration)
	}
	if err := s.sessions.EndAll(ctx, access.Grace); err != nil || !st.released() {
		return err
	}
	return s.dropState(ctx)
}

// end stores that the migration has ended, and how.
func (s *Side) end(ctx context.Context, live bool) (*state, error) {
	v, err := s.view(ctx)
	if err != nil {
		return nil, err
	}
	catalog, err := s.catalog(ctx)
	leavesCopy := true
	if err == nil && s.config.NeverRan && !slices.ContainsFunc(s.config.Tables, func(t *record.Table) bool {
		return catalog[t.Collection].placeholder() || v.hadCopy(catalog, t.Collection)
	}) {
		leavesCopy, err = s.holdsRows(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.changeState(ctx, func(st *state) error {
		if st.Revision == 0 || st.Migration != s.config.Migration {
			return errOtherMigration
		}
		switch {
		case st.Ended:
		case live:
			st.Step = side.Live
		case leavesCopy:
			st.Step = side.Retired
			s.noteCopies(st, catalog)
		default:
			st.Step, st.Collections = side.Live, nil
		}
		st.Ended = true
		return nil
	})
}

// cleanUp leaves the users their own roles, and the collections open if the side is live, and otherwise shelved.
func (s *Side) cleanUp(ctx context.Context, st *state) error {
	if err := s.barrier(ctx, access.Grace); err != nil {
		return err
	}
	if err := s.fence.unblock(ctx, st); err != nil {
		return err
	}
	live := st.released() && len(st.Collections) > 0
	if !st.released() && !st.Shelved {
		if err := s.fence.restrict(ctx, st); err != nil {
			return err
		}
		if err := s.tidy(ctx, false); err != nil {
			return err
		}
	}
	if err := s.dropSpentCopies(ctx, st); err != nil {
		return err
	}
	if err := s.fence.completeAbort(ctx, st); err != nil {
		return err
	}
	if err := s.fence.access(st).Release(ctx); err != nil {
		return err
	}
	if st.released() {
		if err := errors.Join(s.tidy(ctx, live), s.tidyDeparted(ctx, st)); err != nil {
			return err
		}
	}
	if live {
		if err := inParallel(ctx, s.config.Tables, s.removeRetired); err != nil {
			return err
		}
	}
	return s.removeControl(ctx, live)
}

// tidy removes the markers, the post-image setting, and what of the validators no live collection's indexes need.
func (s *Side) tidy(ctx context.Context, live bool) error {
	admit := func(v *view) error {
		if v.Migration != s.config.Migration {
			return errOtherMigration
		}
		return nil
	}
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	if err := inParallel(ctx, s.config.Tables, func(ctx context.Context, t *record.Table) error {
		if catalog[t.Collection].placeholder() {
			return nil
		}
		// With no tickets left, another call has done all this.
		return ignoringErr(s.removeMarks(ctx, s.collectionOf(t), admit), side.ErrNotPrepared)
	}); err != nil {
		return err
	}
	level := map[bool]vigilance{true: refusesSpellings, false: refusesNothing}[live]
	return errors.Join(s.setImages(ctx, false), s.fence.fitShutters(ctx), s.setValidators(ctx, level, s.tables))
}

// removeControl removes the control documents, and locks that are idle or quick to make.
func (s *Side) removeControl(ctx context.Context, live bool) error {
	return s.unblocked(ctx, abandonedAfter, func() error {
		_, err := s.control.DeleteMany(ctx, doc("_id", under(s.config.Migration+"/")))
		if err == nil {
			err = s.dropClaims(ctx, live)
		}
		if err != nil {
			return err
		}
		// The gateway goes on writing, and a sharded cluster makes no collection while a config server is behind.
		if s.sharded() && (live || len(s.config.MovedUsers) > 0) {
			return s.guards.Drop(ctx)
		}
		return errors.Join(s.guards.Drop(ctx), s.locks.Drop(ctx))
	})
}

// RetainedBytes is zero: nothing can hold MongoDB's oplog back.
func (s *Side) RetainedBytes(context.Context) (int64, error) { return 0, nil }
