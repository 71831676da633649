// Package store is what every part of the PostgreSQL connector stands on: the pools of connections, the tables as
// the catalogs describe them, and the building of statements, with the rights and settings that each runs under.
package store

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"log/slog"
	"regexp"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// Lanes is the number of replay's lanes into PostgreSQL.
	Lanes         = 8
	oldestVersion = 150000
)

var migrationPattern = regexp.MustCompile(`^[a-z0-9]{0,32}$`)

// Store is one PostgreSQL database. It may be used from many goroutines.
type Store struct {
	// Config has the embedded tables among its Tables, since the fence and the log cover them. Roots has only those that it was given.
	Config side.Config
	Roots  []*record.Table
	Pools  *Pools
	State  state.State
	Slot   wal.Slot

	described *Memo[description]
	Risked    *Memo[[]side.Problem]

	Mu        sync.Mutex
	Relations map[string]*catalog.Relation // by name, under Mu; nil until first needed
}

// Open connects to the database that a postgres:// or postgresql:// URL names.
func Open(ctx context.Context, config side.Config) (*Store, error) {
	if !migrationPattern.MatchString(config.Migration) {
		return nil, fmt.Errorf("the migration id %q is not up to 32 lower-case letters and digits", config.Migration)
	}
	roots := config.Tables
	config.Tables = record.WithEmbedded(roots)
	pools, err := openPools(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &Store{
		Config: config, Roots: roots, Pools: pools,
		described: NewMemo[description](), Risked: NewMemo[[]side.Problem](),
		State: state.State{Pool: pools.Control, Migration: config.Migration},
	}
	if err := s.identify(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) identify(ctx context.Context) error {
	var version int
	var database uint32
	err := s.Pools.Control.QueryRow(ctx, `
		SELECT current_setting('server_version_num')::int, oid FROM pg_database WHERE datname = current_database()`,
	).Scan(&version, &database)
	if err != nil {
		return BlamingPooler(err)
	}
	if version < oldestVersion {
		return errors.New("the server is older than PostgreSQL 15")
	}
	// Slots belong to the whole server, so the name has the database in it.
	s.Slot = wal.Slot{Pool: s.Pools.Control, Name: fmt.Sprintf("tidemark_%s_%d", s.Config.Migration, database)}
	if s.Config.ServeOnly {
		_, err := s.State.Installed(ctx) // It refuses a later format.
		return err
	}
	return s.State.UpgradeAll(ctx)
}

// Close closes the connections, once the calls that use them have returned.
func (s *Store) Close() { s.Pools.Close() }

// Layout implements side.Store.
func (s *Store) Layout() side.Layout {
	return side.Layout{Shards: 1, Direct: true, BacklogOps: 1024, Lanes: Lanes, KeyBounds: true, Projects: true}
}

// Describe implements side.Catalog. A migration calls it every few seconds, so it
// is also where a table that has lost its key is taken out of the publication.
func (s *Store) Describe(ctx context.Context, names []string) ([]*record.Table, []side.Problem, error) {
	relations, problems, err := s.Load(ctx, names)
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
	if len(problems) > 0 && s.Config.Migration != "" {
		if failure := s.State.UnpublishKeyless(ctx); failure != nil && !errors.Is(failure, side.ErrNotPrepared) {
			slog.WarnContext(ctx, "cannot unpublish the tables that have lost their key", "error", failure)
		}
	}
	return tables, problems, err
}

// DescribeConfigured returns those of Config.Tables that still fit, as the
// catalogs now describe them, and a problem for each of the others.
func (s *Store) DescribeConfigured(ctx context.Context) (map[string]*catalog.Relation, []side.Problem, error) {
	defer knob.Span("postgres/store.DescribeConfigured")()
	fitting := map[string]*catalog.Relation{}
	if len(s.Config.Tables) == 0 {
		return fitting, nil, nil
	}
	var names []string
	wanted := map[string]*record.Table{}
	for _, t := range s.Config.Tables {
		names, wanted[t.Name] = append(names, t.Name), t
	}
	relations, problems, err := s.Load(ctx, names)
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
func (s *Store) loadRelations(ctx context.Context) error {
	if err := s.Pools.describing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.Pools.describing.Release(1)
	s.Mu.Lock()
	loaded := s.Relations != nil
	s.Mu.Unlock()
	if loaded {
		return nil
	}
	relations, _, err := s.DescribeConfigured(ctx)
	if err != nil {
		return err
	}
	s.Mu.Lock()
	defer s.Mu.Unlock()
	s.Relations = relations
	return nil
}

// Relation returns how to read and write t, which need not be in the migration.
func (s *Store) Relation(ctx context.Context, t *record.Table) (*catalog.Relation, error) {
	s.Mu.Lock()
	r, loaded := s.Relations[t.Name], s.Relations != nil
	s.Mu.Unlock()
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
		return s.Relation(ctx, t)
	}
	relations, _, err := s.Load(ctx, []string{t.Name})
	if err != nil {
		return nil, err
	}
	if len(relations) == 0 || relations[0].As(t) == nil {
		return nil, s.whyUndescribed(ctx, t)
	}
	s.Mu.Lock()
	defer s.Mu.Unlock()
	s.Relations[t.Name] = relations[0].As(t)
	return s.Relations[t.Name], nil
}

// whyUndescribed tells a call that comes after the migration's end from one for a table that has changed.
func (s *Store) whyUndescribed(ctx context.Context, t *record.Table) error {
	if fence, err := s.State.Fence(ctx); err == nil && fence.Step == side.Retired {
		return &side.FencedError{Fence: fence}
	}
	return fmt.Errorf("table %q: %w", t.Name, catalog.ErrChanged)
}

// InParts splits the tables' names from their schemas.
func InParts(names []string) (p state.Planned) {
	p.Schemas, p.Names = catalog.SplitNames(names)
	return p
}

// OIDsOf lists the relations' OIDs.
func OIDsOf(relations map[string]*catalog.Relation) []uint32 {
	oids := []uint32{}
	for _, r := range relations {
		oids = append(oids, r.OID)
	}
	return oids
}

// refuseMoved puts a problem in the place of each table that an earlier wave has moved.
func (s *Store) refuseMoved(ctx context.Context, d *description) error {
	relations, problems := d.relations, d.problems
	rows, _ := s.Pools.Control.Query(ctx, "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid IN ("+state.MovedTables+")")
	var schema, table string
	moved := map[string]bool{}
	if _, err := pgx.ForEachRow(rows, []any{&schema, &table}, func() error { moved[catalog.Name(schema, table)] = true; return nil }); err != nil {
		return err
	}
	d.relations = slices.DeleteFunc(relations, func(r *catalog.Relation) bool {
		if moved[r.Table.Name] {
			problems = append(problems, side.Problem{Table: r.Table.Name})
		}
		return moved[r.Table.Name]
	})
	for i, p := range problems {
		if moved[p.Table] {
			problems[i] = side.Problem{
				Table: p.Table, Moved: true, Text: "a finished migration moved this table's rows elsewhere, and left them closed here",
				Fix: "leave it out: name the tables that are still to move under tables, or this one under exclude_tables",
			}
		}
	}
	d.problems = slices.Compact(problems)
	return nil
}

// Planned names the migration's tables for package state.
func (s *Store) Planned() state.Planned { return InParts(record.Names(s.Config.Tables)) }
