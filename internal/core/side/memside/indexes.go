package memside

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// BuildIndexes implements side.Indexer. Every write looks for collisions by the table's description, so nothing is stored.
func (c *conn) BuildIndexes(context.Context, *record.Table) error { return nil }

// RestoreRules implements side.Indexer.
func (c *conn) Building(context.Context, *record.Table) (bool, error) { return false, nil }

func (c *conn) RestoreRules(context.Context) error { return nil }

// UndoLateWork implements side.Indexer.
func (c *conn) UndoLateWork(context.Context) error { return nil }

// Enforce implements side.Indexer. The store has no validators.
func (c *conn) Enforce(context.Context, *record.Table, []string) (side.Verdict, error) {
	return side.Unkept, nil
}

// Validated implements side.Indexer.
func (c *conn) Validated() []string { return nil }

// DropIndexes implements side.Indexer.
func (c *conn) DropIndexes(context.Context, *record.Table, *record.Table) error { return nil }

// RelaxRules implements side.Indexer.
func (c *conn) RelaxRules(context.Context, *record.Table) (bool, error) { return false, nil }

// Fits implements side.Indexer.
func (c *conn) Fits(*record.Table, *record.Table) bool { return true }
