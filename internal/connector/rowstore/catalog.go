package rowstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/seed"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

var errNoTable = errors.New("the row store has no such table")

// catalog is the store's tables as of one log index. It is never changed.
type catalog struct {
	index uint64
	// admissions is the witness's, and epoch the log's, when the tables were first read.
	admissions, epoch uint64
	tables            layout.Tables
	byName            map[string]*layout.Table
	guard             wire.Guard
}

func (s *Store) setCatalog(old *catalog, reply *rowpb.CatalogReply, tables layout.Tables) *catalog {
	c := &catalog{index: reply.CatalogIndex, admissions: old.admissions, epoch: old.epoch, tables: tables, byName: map[string]*layout.Table{}, guard: wire.NewGuard(reply.Control)}
	for _, t := range tables {
		c.byName[t.Shape.Name] = t
	}
	s.catalog.Store(c)
	return c
}

// cached returns the catalog, which is empty again once a loss has been accepted:
// the id of a table that was lost goes to the next one made.
func (s *Store) cached(ctx context.Context) (*catalog, error) {
	for {
		c := s.catalog.Load()
		admissions, err := s.primary.Witness.Admissions(ctx)
		if err != nil || c.admissions == admissions {
			return c, err
		}
		s.catalog.CompareAndSwap(c, &catalog{admissions: admissions})
	}
}

// current returns the primary's status, and the catalog at that same position.
func (s *Store) current(ctx context.Context, from *wire.SharedStatus) (*rowpb.StatusReply, *catalog, error) {
	for {
		c, err := s.cached(ctx)
		if err != nil {
			return nil, nil, err
		}
		status, err := from.Status(ctx)
		switch {
		case err != nil:
			return nil, nil, err
		case status.CatalogIndex < c.index || status.Head.GetEpoch() != c.epoch:
			// The primary may have gone back in time, which is for the marks and the fence to show.
			s.catalog.CompareAndSwap(c, &catalog{admissions: c.admissions, epoch: status.Head.GetEpoch()})
		}
		if c, err = s.catalogSince(ctx, status.CatalogIndex); err != nil || c.index == status.CatalogIndex {
			return status, c, err
		}
	}
}

// catalogSince returns a catalog from a log index or later.
func (s *Store) catalogSince(ctx context.Context, index uint64) (*catalog, error) {
	if c := s.catalog.Load(); c.index >= index {
		return c, nil
	}
	if err := s.refreshing.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.refreshing.Release()
	c := s.catalog.Load()
	if c.index >= index {
		return c, nil
	}
	reply, tables, err := s.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return s.setCatalog(c, reply, tables), nil
}

func (s *Store) named(ctx context.Context, name string) (*layout.Table, error) {
	if c, err := s.cached(ctx); err != nil {
		return nil, err
	} else if t := c.byName[name]; t != nil {
		return t, nil
	}
	_, c, err := s.current(ctx, s.primary.SharedStatus)
	if err != nil {
		return nil, err
	}
	if t := c.byName[name]; t != nil {
		return t, nil
	}
	return nil, fmt.Errorf("%w: table %q: %w", side.ErrInvalid, name, errNoTable)
}

// stored returns the stored table that a caller's table stands for.
func (s *Store) stored(ctx context.Context, t *record.Table) (*layout.Table, error) {
	stored, err := s.named(ctx, t.Name)
	if err == nil && !stored.Fits(t) {
		return nil, fmt.Errorf("%w: table %q has other columns in the row store", side.ErrInvalid, t.Name)
	}
	return stored, err
}

// resolver remembers stored's answers for the length of one call.
type resolver map[*record.Table]*layout.Table

func (r resolver) stored(ctx context.Context, s *Store, t *record.Table) (stored *layout.Table, err error) {
	if stored = r[t]; stored == nil {
		stored, err = s.stored(ctx, t)
		r[t] = stored
	}
	return stored, err
}

// migrated returns the id of each of Config.Tables.
func (s *Store) migrated(ctx context.Context) ([]uint32, error) {
	ids := make([]uint32, len(s.config.Tables))
	for i, t := range s.config.Tables {
		stored, err := s.stored(ctx, t)
		if err != nil {
			return nil, err
		}
		ids[i] = stored.ID
	}
	return ids, nil
}

// CatalogVersion returns the log index of the latest change to the tables, and reads them if need be.
func (s *Store) CatalogVersion(ctx context.Context) (uint64, error) {
	status, _, err := s.current(ctx, s.primary.SharedStatus)
	return status.GetCatalogIndex(), err
}

// Describe returns the named tables, or all.
func (s *Store) Describe(ctx context.Context, names []string) (tables []*record.Table, problems []side.Problem, err error) {
	_, c, err := s.current(ctx, s.primary.SharedStatus)
	if err != nil {
		return nil, nil, err
	}
	if len(names) == 0 {
		names = slices.Collect(maps.Keys(c.byName))
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if t := c.byName[name]; t != nil {
			tables = append(tables, unmapped(t.Shape))
		} else {
			problems = append(problems, absent(name))
		}
	}
	return tables, problems, nil
}

func absent(table string) side.Problem {
	return side.Problem{Table: table, Text: errNoTable.Error(), Fix: "create the table, or take it out of the migration file"}
}

// unmapped returns a copy of what the row store keeps of a table.
func unmapped(t *record.Table) *record.Table {
	shape := &record.Table{Name: t.Name, Key: slices.Clone(t.Key)}
	for i, c := range t.Columns {
		notNull := c.NotNull || slices.Contains(t.Key, i)
		shape.Columns = append(shape.Columns, record.Column{Name: c.Name, Type: c.Type, Element: c.Element, Scale: c.Scale, NotNull: notNull})
	}
	return shape
}

// CreateTable makes an empty table, spread by the default splits of its key type.
func (s *Store) CreateTable(ctx context.Context, t *record.Table) error {
	if slices.ContainsFunc(t.Indexes, func(ix record.Index) bool { return !ix.Declared }) {
		return fmt.Errorf("%w: table %q: the row store has no secondary indexes", side.ErrInvalid, t.Name)
	}
	if err := t.Validate(); err != nil {
		return fmt.Errorf("%w: %w", side.ErrInvalid, err)
	}
	shape, err := json.Marshal(unmapped(t))
	if err != nil {
		return err
	}
	// A store that is not served takes no table.
	if _, err := s.primary.Status(ctx); err != nil {
		return err
	}
	return s.createTables(ctx, []*rowpb.Table{{ShapeJson: shape, DefaultSplits: true}})
}

// Restore makes tables whose rows the storage nodes generate, and waits until
// they can be read. It skips a table that was made from the same spec.
func (s *Store) Restore(ctx context.Context, specs []seed.Spec) error {
	tables := make([]*rowpb.Table, len(specs))
	for i, spec := range specs {
		if err := spec.Validate(); err != nil {
			return fmt.Errorf("%w: %w", side.ErrInvalid, err)
		}
		shape, shapeErr := json.Marshal(unmapped(spec.Shape()))
		encoded, specErr := json.Marshal(spec)
		if err := errors.Join(shapeErr, specErr); err != nil {
			return err
		}
		tables[i] = &rowpb.Table{ShapeJson: shape, SeedJson: encoded, Splits: layout.SeedSplits(spec, len(s.storage))}
	}
	if err := s.createTables(ctx, tables); err != nil {
		return err
	}
	for {
		// A node that is still generating is unavailable. Any other error stands.
		if err := s.Ping(ctx); !errors.Is(err, side.ErrUnavailable) {
			return err
		}
	}
}

func (s *Store) createTables(ctx context.Context, tables []*rowpb.Table) error {
	_, err := s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_CreateTables{CreateTables: &rowpb.CreateTables{Tables: tables}}})
	return err
}
