package gateway

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// catalog knows the row store's tables, which only a restore alters or drops. It
// remembers those that it has found, and never that one was absent, since
// another gateway may create it at any time.
type catalog struct {
	gateway *gateway
	// known is replaced, and never changed, by the one lookup that runs at a time.
	known   atomic.Pointer[remembered]
	lookups *batcher
}

// remembered is what was found during one turn of the witnesses.
type remembered struct {
	turn   uint64
	tables map[string]*record.Table
}

func (c *catalog) tables() map[string]*record.Table {
	if known := c.known.Load(); known.turn == c.gateway.witnesses.Turn() {
		return known.tables
	}
	return nil
}

func newCatalog(g *gateway) *catalog {
	c := &catalog{gateway: g}
	c.known.Store(new(remembered))
	c.lookups = &batcher{run: c.lookUp, most: 1, backlog: backlog{least: math.MaxInt}}
	return c
}

// lookUp serves transactions that name a table that the gateway does not know.
func (c *catalog) lookUp(batch []*txn) (servedOps int) {
	g := c.gateway
	ctx, cancel := context.WithDeadline(g.life, batch[0].arrived.Add(maxWait))
	defer cancel()
	var names []string
	for _, t := range batch {
		names = append(names, t.missing)
	}
	slices.Sort(names)
	turn, known := g.witnesses.Turn(), map[string]*record.Table{}
	maps.Copy(known, c.tables())
	found, failure := c.describe(ctx, slices.Compact(names))
	for _, table := range found.others {
		if known[table.Name] == nil {
			known[table.Name] = table
		}
	}
	c.known.Store(&remembered{turn, known})
	g.dispatch(slices.DeleteFunc(batch, func(t *txn) bool {
		switch {
		case known[t.missing] != nil || g.view.Load().table(t.missing) != nil:
			return false
		case failure != nil:
			g.finish(t, failure)
		default:
			g.finish(t, unknownTable(t.missing))
		}
		return true
	})...)
	return 0
}

func unknownTable(name string) *wire.Error {
	return wire.Errorf(wire.CodeUnknownTable, "there is no table %.128q", name)
}

// listing is some tables: those in the migration, and the others.
type listing struct{ migrated, others []*record.Table }

// describe finds the named tables, or all if names is empty. It first waits
// for any plan that the gateway has heard of, which may have them.
func (c *catalog) describe(ctx context.Context, names []string) (found listing, _ *wire.Error) {
	g := c.gateway
	state := g.routes.await(ctx, func(s routeState) bool { return s.adopted || !s.heard })
	v := g.view.Load()
	served := map[string]*record.Table{}
	for _, a := range v.aborted {
		maps.Copy(served, a.known())
	}
	maps.Copy(served, v.tables)
	for name, table := range served {
		if len(names) == 0 || slices.Contains(names, name) {
			found.migrated = append(found.migrated, table)
		}
	}
	lacking := func() bool { return len(names) == 0 || len(found.migrated)+len(found.others) < len(names) }
	if g.home != nil && lacking() {
		tables, err := c.describeHome(ctx, names)
		if err != nil {
			return found, wire.Errorf(wire.CodeUnavailable, "the row store did not list its tables: %v", err)
		}
		found.others = slices.DeleteFunc(tables, func(t *record.Table) bool { return served[t.Name] != nil })
	}
	if !state.adopted && lacking() {
		return found, wire.Errorf(wire.CodeUnavailable, "the gateway cannot learn the migration's tables from the control plane")
	}
	return found, nil
}

func (c *catalog) describeHome(ctx context.Context, names []string) ([]*record.Table, error) {
	home, err := c.gateway.home.await(ctx)
	if err != nil {
		return nil, err
	}
	source := home.As.Catalog
	if source == nil {
		return nil, errors.New("it has no catalog")
	}
	tables, _, err := source.Describe(ctx, names)
	return tables, err
}

func (c *catalog) create(ctx context.Context, table *record.Table) *wire.Error {
	g := c.gateway
	noStore := wire.Errorf(wire.CodeInvalid, "tables can be created only in the built-in row store, and this gateway has none")
	if g.home == nil {
		return noStore
	}
	if v := g.view.Load(); v.table(table.Name) != nil && !g.migratesHome(v) {
		return wire.Errorf(wire.CodeTableExists, "the migration has a table %q", table.Name)
	}
	home, err := g.home.await(ctx)
	if err != nil {
		return wire.Errorf(wire.CodeUnavailable, "%v", err)
	}
	creator := home.As.TableCreator
	if creator == nil {
		return noStore
	}
	switch err := creator.CreateTable(ctx, table); {
	case err == nil:
		return nil
	case errors.Is(err, side.ErrTableExists):
		return wire.Errorf(wire.CodeTableExists, "%v", err)
	case errors.Is(err, side.ErrInvalid):
		return wire.Errorf(wire.CodeInvalid, "%v", err)
	default:
		return wire.Errorf(wire.CodeUnknown, "the table may or may not exist, and it is safe to ask again: %v", err)
	}
}
