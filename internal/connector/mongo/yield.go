package mongo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file closes the collections of tables that go back to the source alone. Between a rename and its
// placeholder a write would make the collection anew, so both are done while the whole side is closed.

const (
	yieldedText = "tidemark: closed. The table of this collection has left the migration, and the source serves it"
	// yieldPatience is how long the pause waits for the transactions that a rename would wait for.
	yieldPatience = time.Second
	// A pause has time to put away so many collections, on a replica set and behind routers.
	yieldedAtOnce, yieldedAtOnceSharded = 64, 4
)

var _ side.Yielder = (*Side)(nil)

// CanYield implements side.Yielder.
func (s *Side) CanYield(ctx context.Context, collections []string) error {
	if most := map[bool]int{false: yieldedAtOnce, true: yieldedAtOnceSharded}[s.sharded()]; len(collections) > most {
		return fmt.Errorf("one pause has time to close %d collections; take fewer tables out at a time, or roll back first", most)
	}
	login, err := access.ReadLogin(ctx, s.admin)
	if err != nil {
		return err
	}
	if len(login.Users) > 0 {
		if err := refusal(s.rightsProblems(login, need{db: s.db.Name(), actions: shelvingActions})); err != nil {
			return err
		}
	}
	return inParallel(ctx, collections, func(ctx context.Context, name string) error {
		if indexes, err := s.building(ctx, name); err != nil {
			return err
		} else if len(indexes) > 0 {
			return fmt.Errorf("collection %q cannot be closed while the indexes %q are being built: wait for that, or end it with dropIndexes", name, indexes)
		}
		if err := call.Probe(ctx, s.db, []string{name}, yieldPatience); err != nil {
			return fmt.Errorf("collection %q cannot be closed until every open transaction on it has ended: %w", name, err)
		}
		return nil
	})
}

// Yield implements side.Yielder.
func (s *Side) Yield(ctx context.Context, attempt uint64, collections []string) error {
	// The state is read second, so no collection in this catalog is from after the opening.
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	v, err := s.currentView(ctx, scope{lists: true})
	if err != nil || v.fence() != (side.Fence{Attempt: attempt, Step: side.Closed}) {
		return err
	}
	// A reader's transaction that has begun since CanYield would keep every table closed.
	expelling, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for retry.Sleep(expelling, yieldPatience) == nil {
			_ = s.fence.access(&v.state).Expel(expelling) // the rename stays blocked, and this tries again
		}
	}()
	return s.putAway(ctx, catalog, collections)
}

// YieldAgain implements side.Yielder. A standby's empty collection is as a leave has left it.
func (s *Side) YieldAgain(ctx context.Context, collections []string) error {
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	v, err := s.readView(ctx)
	if err != nil || v.Migration != s.config.Migration || v.Ended {
		return err
	}
	var stale []string
	for _, name := range collections {
		if !slices.Contains(v.Collections, name) || catalog[name].placeholder() {
			continue
		}
		if empty, err := s.isEmpty(ctx, name); err != nil {
			return err
		} else if !empty || v.Step == side.Live {
			stale = append(stale, name)
		}
	}
	if len(stale) == 0 {
		return nil
	}
	return s.putAway(ctx, catalog, stale)
}

// Holds implements side.Yielder.
func (s *Side) Holds(ctx context.Context, collection string) (bool, error) {
	v, err := s.readView(ctx)
	if err != nil {
		return false, err
	}
	catalog, err := s.catalog(ctx)
	released := slices.Contains(v.Released, collection) && !slices.Contains(v.Collections, collection)
	return !released && !catalog[collection].placeholder(), err
}

func (s *Side) putAway(ctx context.Context, catalog map[string]catalogEntry, collections []string) error {
	return s.unblocked(ctx, access.Grace, func() error {
		return inParallel(ctx, collections, func(ctx context.Context, name string) error {
			entry, exists := catalog[name]
			if entry.placeholder() {
				return nil
			} else if exists {
				if err := s.moveTo(ctx, keptShelf, entry); err != nil {
					return err
				}
			}
			return s.createPlaceholder(ctx, name, yieldedText)
		})
	})
}
