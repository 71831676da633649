package mongo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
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

// CanYield implements side.Yielder.
func (s *Side) CanYield(ctx context.Context, collections []string) error {
	if most := map[bool]int{false: yieldedAtOnce, true: yieldedAtOnceSharded}[s.Sharded()]; len(collections) > most {
		return fmt.Errorf("one pause has time to close %d collections; take fewer tables out at a time, or roll back first", most)
	}
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil {
		return err
	}
	if len(login.Users) > 0 {
		if err := store.Refusal(s.RightsProblems(login, store.Need{DB: s.DB.Name(), Actions: shape.ShelvingActions})); err != nil {
			return err
		}
	}
	return store.InParallel(ctx, collections, func(ctx context.Context, name string) error {
		if indexes, err := s.BuildsUnderWay(ctx, name); err != nil {
			return err
		} else if len(indexes) > 0 {
			return fmt.Errorf("collection %q cannot be closed while the indexes %q are being built: wait for that, or end it with dropIndexes", name, indexes)
		}
		if err := call.Probe(ctx, s.DB, []string{name}, yieldPatience); err != nil {
			return fmt.Errorf("collection %q cannot be closed until every open transaction on it has ended: %w", name, err)
		}
		return nil
	})
}

// Yield implements side.Yielder.
func (s *Side) Yield(ctx context.Context, attempt uint64, collections []string) error {
	// The state is read second, so no collection in this catalog is from after the opening.
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	v, err := s.CurrentView(ctx, store.Scope{Lists: true})
	if err != nil || v.Fence() != (side.Fence{Attempt: attempt, Step: side.Closed}) {
		return err
	}
	// A reader's transaction that has begun since CanYield would keep every table closed.
	expelling, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for retry.Sleep(expelling, yieldPatience) == nil {
			_ = s.Access(&v.State).Expel(expelling) // the rename stays blocked, and this tries again
		}
	}()
	return s.putAway(ctx, catalog, collections)
}

// YieldAgain implements side.Yielder. A standby's empty collection is as a leave has left it.
// One that the application has been given counts only if Config.Tables has its table.
func (s *Side) YieldAgain(ctx context.Context, collections []string) error {
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	v, err := s.ReadView(ctx)
	if err != nil || v.Migration != s.Config.Migration || v.Ended {
		return err
	}
	var stale []string
	for _, name := range collections {
		counted := slices.Contains(v.Collections, name) || s.Tables[name] != nil && slices.Contains(v.Released, name)
		if !counted || shape.Placeholder(catalog[name]) {
			continue
		}
		if empty, err := s.IsEmpty(ctx, name); err != nil {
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
	v, err := s.ReadView(ctx)
	if err != nil {
		return false, err
	}
	catalog, err := s.Catalog(ctx)
	released := slices.Contains(v.Released, collection) && !slices.Contains(v.Collections, collection)
	return !released && !shape.Placeholder(catalog[collection]), err
}

func (s *Side) putAway(ctx context.Context, catalog map[string]store.CatalogEntry, collections []string) error {
	return s.Unblocked(ctx, access.Grace, func() error {
		return store.InParallel(ctx, collections, func(ctx context.Context, name string) error {
			entry, exists := catalog[name]
			if shape.Placeholder(entry) {
				return nil
			} else if exists {
				if err := s.MoveTo(ctx, shape.KeptShelf, entry); err != nil {
					return err
				}
			}
			return s.CreatePlaceholder(ctx, name, yieldedText)
		})
	})
}
