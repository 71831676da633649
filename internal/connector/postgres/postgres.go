// Package postgres connects PostgreSQL 15 and later as a migration's source.
//
// The database is one shard with one stream. Its subpackages do one job each:
// value converts values, catalog describes tables, rules describes their
// foreign keys and sequences, state keeps the fence and the cursors, and wal
// reads the log. This package reads and writes rows. A Side is safe for
// concurrent use.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	lanes         = 8
	oldestVersion = 150000
)

var migrationPattern = regexp.MustCompile(`^[a-z0-9]{0,32}$`)

// Side is one PostgreSQL database. It implements side.SourceStore.
type Side struct {
	closing standbyClosing

	// config has the embedded tables among its Tables, since the fence and the log cover them. roots has only those that it was given.
	config side.Config
	roots  []*record.Table
	pools  *pools
	state  state.State
	slot   wal.Slot

	described           *memo[description]
	rehearsed, reclosed *memo[bool]
	risked              *memo[[]side.Problem]

	readingRules chansync.Lock
	replayed     sync.Map // of *record.Table to *replayed
	lockShares   sync.Map // of a table's OID to its lockShare
	// generations has the []generation of each *record.Table that has been tried.
	generations sync.Map
	imports     importSearch
	crowded     atomic.Bool // whether the server has run out of room for locks

	mu        sync.Mutex
	relations map[string]*catalog.Relation // by name; nil until first needed
	rowBytes  map[scanKind]int             // the mean size of the rows last scanned
}

var (
	_ side.SourceStore = (*Side)(nil)
	_ side.Gatherer    = (*Side)(nil)
	_ side.Vetter      = (*Side)(nil)
	_ side.Keeper      = (*Side)(nil)
)

// Open connects to the database that a postgres:// or postgresql:// URL names.
func Open(ctx context.Context, config side.Config) (*Side, error) {
	if !migrationPattern.MatchString(config.Migration) {
		return nil, fmt.Errorf("the migration id %q is not up to 32 lower-case letters and digits", config.Migration)
	}
	roots := config.Tables
	config.Tables = record.WithEmbedded(roots)
	pools, err := openPools(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &Side{
		config: config, roots: roots, pools: pools, rowBytes: map[scanKind]int{}, readingRules: chansync.NewLock(),
		described: newMemo[description](), rehearsed: newMemo[bool](), reclosed: newMemo[bool](), risked: newMemo[[]side.Problem](),
		state: state.State{Pool: pools.control, Migration: config.Migration},
	}
	if err := s.identify(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Side) identify(ctx context.Context) error {
	var version int
	var database uint32
	err := s.pools.control.QueryRow(ctx, `
		SELECT current_setting('server_version_num')::int, oid FROM pg_database WHERE datname = current_database()`,
	).Scan(&version, &database)
	if err != nil {
		return blamingPooler(err)
	}
	if version < oldestVersion {
		return errors.New("the server is older than PostgreSQL 15")
	}
	// Slots belong to the whole server, so the name has the database in it.
	s.slot = wal.Slot{Pool: s.pools.control, Name: fmt.Sprintf("tidemark_%s_%d", s.config.Migration, database)}
	if s.config.ServeOnly {
		_, err := s.state.Installed(ctx) // It refuses a later format.
		return err
	}
	return s.state.UpgradeAll(ctx)
}

// Layout implements side.Store.
func (s *Side) Layout() side.Layout {
	return side.Layout{Shards: 1, Direct: true, BacklogOps: 1024, Lanes: lanes, KeyBounds: true, Projects: true}
}

// Close closes the connections, once the calls that use them have returned.
func (s *Side) Close() { s.pools.close() }

// Describe implements side.Catalog. A migration calls it every few seconds, so it
// is also where a table that has lost its key is taken out of the publication.
func (s *Side) Describe(ctx context.Context, names []string) ([]*record.Table, []side.Problem, error) {
	relations, problems, err := s.load(ctx, names)
	var locale string
	if err == nil && slices.ContainsFunc(relations, func(r *catalog.Relation) bool { return r.HoldsMoney }) {
		locale, err = s.appMoneyLocale(ctx)
	}
	tables := make([]*record.Table, len(relations))
	for i, r := range relations {
		own := *r.Table
		own.Columns, own.Indexes, own.OtherRules = slices.Clone(own.Columns), slices.Clone(own.Indexes), slices.Clone(own.OtherRules)
		if tables[i] = &own; r.HoldsMoney {
			own.MoneyLocale = locale
		}
	}
	if len(problems) > 0 && s.config.Migration != "" {
		if failure := s.state.UnpublishKeyless(ctx); failure != nil && !errors.Is(failure, side.ErrNotPrepared) {
			slog.WarnContext(ctx, "cannot unpublish the tables that have lost their key", "error", failure)
		}
	}
	return tables, problems, err
}

// describeConfigured returns those of Config.Tables that still fit, as the
// catalogs now describe them, and a problem for each of the others.
func (s *Side) describeConfigured(ctx context.Context) (map[string]*catalog.Relation, []side.Problem, error) {
	fitting := map[string]*catalog.Relation{}
	if len(s.config.Tables) == 0 {
		return fitting, nil, nil
	}
	var names []string
	wanted := map[string]*record.Table{}
	for _, t := range s.config.Tables {
		names, wanted[t.Name] = append(names, t.Name), t
	}
	relations, problems, err := s.load(ctx, names)
	for _, r := range relations {
		if t := wanted[r.Table.Name]; t != nil && r.As(t) != nil {
			fitting[t.Name] = r.As(t)
		} else {
			problems = append(problems, side.Problem{Table: r.Table.Name, Text: catalog.ErrChanged.Error(), Fix: "wait a few seconds for the change to be followed; copy the table again only if it is then halted"})
		}
	}
	return fitting, problems, err
}

// loadRelations describes the migration's tables once for all who ask at once. Each would take a connection.
func (s *Side) loadRelations(ctx context.Context) error {
	if err := s.pools.describing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pools.describing.Release(1)
	s.mu.Lock()
	loaded := s.relations != nil
	s.mu.Unlock()
	if loaded {
		return nil
	}
	relations, _, err := s.describeConfigured(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relations = relations
	return nil
}

// relation returns how to read and write t, which need not be in the migration.
func (s *Side) relation(ctx context.Context, t *record.Table) (*catalog.Relation, error) {
	s.mu.Lock()
	r, loaded := s.relations[t.Name], s.relations != nil
	s.mu.Unlock()
	if r != nil && r.Table != t {
		r = r.As(t)
	}
	if r != nil {
		return r, nil
	}
	if !loaded {
		if err := s.loadRelations(ctx); err != nil {
			return nil, err
		}
		return s.relation(ctx, t)
	}
	relations, _, err := s.load(ctx, []string{t.Name})
	if err != nil {
		return nil, err
	}
	if len(relations) == 0 || relations[0].As(t) == nil {
		return nil, s.whyUndescribed(ctx, t)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relations[t.Name] = relations[0].As(t)
	return s.relations[t.Name], nil
}

// whyUndescribed tells a call that comes after the migration's end from one for a table that has changed.
func (s *Side) whyUndescribed(ctx context.Context, t *record.Table) error {
	if fence, err := s.state.Fence(ctx); err == nil && fence.Step == side.Retired {
		return &side.FencedError{Fence: fence}
	}
	return fmt.Errorf("table %q: %w", t.Name, catalog.ErrChanged)
}

// OpenLog implements side.Streamer.
func (s *Side) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	if _, err := s.state.Fence(ctx); err != nil {
		return nil, err
	}
	relations, _, err := s.describeConfigured(ctx)
	if err != nil {
		return nil, err
	}
	source := wal.Source{Slot: s.slot, State: s.state, Standbys: s.pools.standbys, Tables: s.config.Tables, Relations: relations, Lookup: s.Lookup, Generate: s.generate}
	log, err := wal.NewReader(ctx, source, request)
	if err != nil {
		return nil, err
	}
	return log, nil
}

// Head implements side.Streamer.
func (s *Side) Head(ctx context.Context, _ int) (side.Position, error) {
	return wal.Head(ctx, s.pools.control)
}

// Fence implements side.Fencer.
func (s *Side) Fence(ctx context.Context, _ int) (side.Fence, error) { return s.state.Fence(ctx) }

// MoveFence implements side.Fencer.
func (s *Side) MoveFence(ctx context.Context, _ int, to side.Fence) (side.Position, error) {
	end, err := s.state.MoveFence(ctx, to)
	if err == nil && (to.Step == side.Closed || to.Step == side.Sealed) { // the last steps before a switch is decided
		err = s.pools.primary.Confirm(ctx, nil)
	}
	if err == nil && to.Step == side.Standby {
		s.tryToNoteCounters(ctx)
		go s.searchImported(context.WithoutCancel(ctx)) // the switch does not wait for it, and it ends by itself
	}
	if end == 0 {
		return side.Position{}, err
	}
	return wal.Before(end), err
}

// KeepFence implements side.Keeper.
func (s *Side) KeepFence(ctx context.Context) error {
	fence, err := s.state.Fence(ctx)
	if err == nil && fence.Step == side.Live {
		reopened, err := s.state.Reopened(ctx)
		if reopened {
			s.closeStandbys(ctx, fence)
		}
		return errors.Join(err, s.state.FinishOpening(ctx))
	} else if err != nil || fence.Step != side.Standby {
		return err
	}
	defer s.closeStandbys(ctx, fence)
	err = once(ctx, s.reclosed, s.state, "", func() error {
		return errors.Join(s.state.Reclose(ctx), s.state.EnlistNamesakes(ctx, s.planned()))
	})
	if state.Code(err) == state.LockNotAvailable { // the next call tries again
		return nil
	}
	return err
}

// EndAbandoned implements side.Keeper.
func (s *Side) EndAbandoned(ctx context.Context) error { return s.state.EndAbandoned(ctx) }
