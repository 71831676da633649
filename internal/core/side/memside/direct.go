package memside

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

type (
	direct       struct{ of *conn }
	directSource struct {
		source
		direct
		holder
	}
	directTarget struct {
		target
		direct
		holder
	}
)

var (
	_ side.Bookmarker  = direct{}
	_ side.TableFencer = directSource{}
	_ side.Editor      = directTarget{}
)

func (d direct) Bookmark(ctx context.Context, read uint64) (uint64, error) {
	return ask(ctx, d.of, Call{Method: "Bookmark"}, func() (uint64, error) {
		sh, err := d.of.prepared(0)
		if err != nil {
			return 0, err
		} else if sh.bookmark < read {
			err = side.ErrLostData
		}
		return sh.bookmark, err
	})
}

func (d direct) MoveBookmark(ctx context.Context, from, to uint64) (bool, error) {
	return ask(ctx, d.of, Call{Method: "MoveBookmark"}, func() (bool, error) {
		sh, err := d.of.prepared(0)
		if err != nil || sh.bookmark < from {
			return false, err
		}
		sh.bookmark = max(sh.bookmark, to)
		return true, nil
	})
}

func (s directSource) StillOpen(ctx context.Context, names []string) ([]string, error) {
	return ask(ctx, s.conn, Call{Method: "StillOpen"}, func() ([]string, error) {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.store.tables[name] == nil || s.store.shards[0].moved[name] }), nil
	})
}

func (s directSource) CloseForGood(ctx context.Context, names []string) error {
	return tell(ctx, s.conn, Call{Method: "CloseForGood"}, func() error {
		for _, name := range names {
			s.store.shards[0].moved[name] = true
		}
		return nil
	})
}

func (s directSource) Release(ctx context.Context, confirm func(context.Context) error) error {
	if err := confirm(ctx); err != nil {
		return err
	}
	return s.eachPrepared(ctx, "Release", func(sh *shard) {
		maps.DeleteFunc(sh.fenced, func(name string, _ bool) bool { return s.table(name) == nil })
	})
}

// Sight lists the tables that are closed. Nothing but a restore opens one.
func (s directSource) Sight(ctx context.Context, names []string, earlier side.Sighting) (side.Sighting, bool, error) {
	open, err := s.StillOpen(ctx, names)
	closed := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(open, name) })
	undone := slices.ContainsFunc(strings.Split(string(earlier), "\x00"), func(name string) bool { return slices.Contains(open, name) })
	return side.Sighting(strings.Join(closed, "\x00")), undone, err
}

// Strays names the fenced tables that the plan lacks.
func (s directSource) Strays(ctx context.Context) (names []string, err error) {
	err = s.eachPrepared(ctx, "Strays", func(sh *shard) {
		for name := range sh.fenced {
			if s.table(name) == nil && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	})
	slices.Sort(names)
	return names, err
}

// CanRelease never fails, since no transaction outlasts its call.
func (directSource) CanRelease(context.Context, []string) error { return nil }

// Partitions lists none, since the store's tables have no parts.
func (directSource) Partitions(context.Context) ([]side.Partition, error) { return nil, nil }

// Bans has none, since the store has no users.
func (directSource) Bans(context.Context) (side.Bans, error) { return nil, nil }

// ReaderGrants has none either.
func (directSource) ReaderGrants(context.Context) ([]string, error) { return nil, nil }

// Proposals lists none, since no transaction outlasts its call.
func (directSource) Proposals(context.Context) ([]side.Proposal, error) { return nil, nil }

// Answer has none to answer.
func (directSource) Answer(context.Context, side.Proposal, side.Verdict) error { return nil }

// EndAlterations has none to end.
func (directSource) EndAlterations(context.Context) error { return nil }

// ConfirmRun does nothing, since the store never waits to be confirmed.
func (directSource) ConfirmRun(context.Context, func(context.Context) (bool, error)) error {
	return nil
}

// Edit only checks the fence. It serves for renames alone, which change nothing in a row that is stored by its columns' places.
func (t directTarget) Edit(ctx context.Context, _ *record.Table, _ []side.Edit) error {
	return tell(ctx, t.conn, Call{Method: "Edit"}, func() error {
		_, err := t.standby(0)
		return err
	})
}

func (t directTarget) EditLive(ctx context.Context, _ *record.Table, _ []side.Edit, upTo side.Fence) error {
	fence, err := t.Fence(ctx, 0)
	if err == nil && !fence.Admits(upTo) {
		return &side.FencedError{Fence: fence}
	}
	return err
}

func (directTarget) MayBeNew(context.Context, *record.Table, []record.Key) ([]record.Key, error) {
	return nil, side.ErrAgesUnknown
}

func (d direct) ReadKept(_ context.Context, read func() error) (side.Positions, error) {
	return nil, read()
}
