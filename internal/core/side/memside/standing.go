package memside

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Kind is how a Store shows that it has been restored.
type Kind uint8

// The kinds.
const (
	// Plain has only its fences and its log.
	Plain Kind = iota
	// BuiltIn is side.Witnessed, like the built-in engines.
	BuiltIn
	// Direct is like PostgreSQL and MongoDB, which applications reach by themselves. It needs one shard.
	Direct
)

func (c *conn) Standing(ctx context.Context, shard int) (side.Standing, error) {
	return ask(ctx, c, Call{Method: "Standing", Shard: shard}, func() (standing side.Standing, _ error) {
		sh := c.store.shards[shard]
		if sh.occupant == c.config.Migration {
			standing.Fence, standing.PlanRevision = sh.fence, sh.planRevision
		}
		unmoved := func(t *record.Table) bool { return !sh.moved[t.Name] }
		if c.store.options.Kind == BuiltIn && !standing.Prepared() && len(c.config.Tables) > 0 && !slices.ContainsFunc(c.config.Tables, unmoved) {
			standing.Fence.Step = side.Retired // the row store goes by the tables once a later wave has its fence
		}
		if c.store.options.Kind == Direct {
			open := func(t *record.Table) bool {
				return !sh.moved[t.Name] && (!sh.fenced[t.Name] || sh.fence.Step < side.Standby)
			}
			standing.Occupant = &side.Occupant{Migration: sh.occupant, Closed: !slices.ContainsFunc(c.config.Tables, open)}
		}
		return standing, nil
	})
}

// side gives a connection the capabilities of its store's role and kind.
func (c *conn) side() side.Side {
	switch o := c.store.options; {
	case o.Role == side.Source && o.Kind == BuiltIn:
		return side.Of(struct {
			source
			witnessed
		}{source{c}, witnessed{c}})
	case o.Role == side.Source && o.Kind == Direct:
		return side.Of(directSource{source{c}, direct{c}, holder{c}})
	case o.Role == side.Source:
		return side.Of(source{c})
	case o.Kind == BuiltIn:
		return side.Of(struct {
			target
			witnessed
			holder
		}{target{c}, witnessed{c}, holder{c}})
	case o.Kind == Direct:
		return side.Of(directTarget{target{c}, direct{c}, holder{c}})
	}
	return side.Of(target{c})
}
