package memside

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func (c *conn) Check(ctx context.Context) ([]side.Problem, error) {
	return ask(ctx, c, Call{Method: "Check", Shard: AllShards}, func() ([]side.Problem, error) {
		if err := c.canPrepare(); err != nil {
			return []side.Problem{{Text: err.Error(), Fix: "use another database"}}, nil
		}
		return nil, nil
	})
}

func (c *conn) Risks(context.Context) ([]side.Problem, error) {
	if risks := c.store.options.Risks; risks != nil {
		return risks(), nil
	}
	return nil, nil
}

func (c *conn) canPrepare() error {
	for _, sh := range c.store.shards {
		switch {
		case slices.Contains(sh.left, c.config.Migration):
			return errors.New("the shard has left this migration")
		case sh.migration != "" && sh.migration != c.config.Migration:
			return errors.New("the shard is in another migration")
		case sh.migration == "" && c.store.options.Role == side.Target && sh.fence.Step != side.Retired && c.holdsRows(sh):
			return errors.New("the target holds rows")
		}
	}
	return nil
}

func (c *conn) holdsRows(sh *shard) bool {
	for at, cell := range sh.cells {
		if cell.exists() && c.table(at.table) != nil {
			return true
		}
	}
	return false
}

// table returns the one of Config.Tables with this name, or nil.
func (c *conn) table(name string) *record.Table {
	for _, t := range c.config.Tables {
		if t.Name == name {
			return t
		}
	}
	return nil
}

func (c *conn) cover(sh *shard) {
	for _, t := range c.config.Tables {
		sh.fenced[t.Name] = true
	}
}

func (c *conn) Prepare(ctx context.Context) error {
	first, err := c.config.FirstStep(ctx)
	if err != nil {
		return err
	}
	return tell(ctx, c, Call{Method: "Prepare", Shard: AllShards}, func() error {
		if err := c.canPrepare(); err != nil {
			return err
		}
		for _, sh := range c.store.shards {
			if sh.migration != "" {
				continue
			}
			fence := side.Fence{Step: side.Standby}
			if c.store.options.Role == side.Source {
				fence.Step = first
			}
			sh.migration, sh.trimmed = c.config.Migration, sh.head()
			sh.occupant, sh.planRevision, sh.bookmark = sh.migration, 0, 0
			sh.setFence(fence)
			clear(sh.fenced)
			c.cover(sh)
		}
		return nil
	})
}

// eachPrepared sends a call that visits every shard of the migration.
func (c *conn) eachPrepared(ctx context.Context, method string, visit func(*shard)) error {
	return tell(ctx, c, Call{Method: method, Shard: AllShards}, func() error {
		for index := range c.store.shards {
			sh, err := c.prepared(index)
			if err != nil {
				return err
			}
			visit(sh)
		}
		return nil
	})
}

func (c *conn) Reshape(ctx context.Context) error { return c.eachPrepared(ctx, "Reshape", c.cover) }

func (c *conn) Rehearse(ctx context.Context) error {
	return c.eachPrepared(ctx, "Rehearse", func(sh *shard) { sh.planRevision = max(sh.planRevision, c.config.PlanRevision) })
}

func (c *conn) Retire(ctx context.Context, live bool) error {
	return tell(ctx, c, Call{Method: "Retire", Shard: AllShards}, func() error {
		for index := range c.store.shards {
			sh := c.store.shards[index]
			if !slices.Contains(sh.left, c.config.Migration) {
				sh.left = append(sh.left, c.config.Migration)
			}
			if _, err := c.prepared(index); err != nil {
				continue
			}
			for table := range sh.fenced {
				sh.clear(table, Copy, isMarker)
			}
			sh.migration, sh.trimmed = "", sh.head()
			sh.spool = spool{}
			clear(sh.cursors)
			clear(sh.gates)
			fence := side.Fence{Attempt: sh.fence.Attempt, Step: side.Retired}
			if live {
				fence = side.Fence{}
				clear(sh.fenced)
			} else {
				sh.closedBy = append(sh.closedBy, c.config.Migration)
			}
			if c.store.options.Role == side.Source {
				maps.Copy(sh.moved, sh.fenced)
			}
			sh.setFence(fence)
		}
		c.store.wake()
		return nil
	})
}

func (c *conn) RetainedBytes(ctx context.Context) (int64, error) {
	return ask(ctx, c, Call{Method: "RetainedBytes", Shard: AllShards}, func() (retained int64, _ error) {
		for _, sh := range c.store.shards {
			for change := range sh.changesAfter(sh.trimmed) {
				if sh.migration != "" {
					retained += int64(len(change.Key) + len(change.Row))
				}
			}
		}
		return retained, nil
	})
}

func copyTable(t *record.Table) *record.Table {
	c := *t
	c.Columns = slices.Clone(t.Columns)
	return &c
}

func (s source) CreateTable(ctx context.Context, t *record.Table) error {
	t = copyTable(t)
	return tell(ctx, s.conn, Call{Method: "CreateTable", Shard: AllShards}, func() error {
		if known := s.store.tables[t.Name]; known != nil && !reflect.DeepEqual(known, t) {
			return side.ErrTableExists
		}
		s.store.tables[t.Name] = t
		return nil
	})
}

func (s source) Describe(ctx context.Context, names []string) ([]*record.Table, []side.Problem, error) {
	known, err := ask(ctx, s.conn, Call{Method: "Describe", Shard: AllShards}, func() (map[string]*record.Table, error) {
		return maps.Clone(s.store.tables), nil
	})
	if err != nil {
		return nil, nil, err
	}
	if len(names) == 0 {
		names = slices.Collect(maps.Keys(known))
	}
	var tables []*record.Table
	var problems []side.Problem
	for _, name := range slices.Sorted(slices.Values(names)) {
		if t := known[name]; t != nil {
			tables = append(tables, copyTable(t))
		} else {
			problems = append(problems, side.Problem{Table: name, Text: "there is no such table", Fix: "create the table"})
		}
	}
	return tables, problems, nil
}
