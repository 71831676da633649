package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file turns each change to an embedded row into a mark on its root: see record.Embedding. A row
// that moves to another parent is a Delete and a Put, as one whose key changes is, so it marks both.

// lineage has the place of each embedded table.
type lineage map[*record.Table]place

// place is a column of a parent.
type place struct {
	parent *record.Table
	column int
}

func (p place) link() []int { return p.parent.Columns[p.column].Embeds.Link }

// parentOf returns the key that an embedded row links to.
func (p place) parentOf(row record.Row) record.Key { return p.parent.ParentKey(p.column, row) }

func lineageOf(tables []*record.Table) lineage {
	all := lineage{}
	for _, t := range tables {
		for i := t.Own(); i < len(t.Columns); i++ {
			all[t.Columns[i].Embeds.Table] = place{t, i}
		}
	}
	return all
}

func (s Source) layoutOf(t *record.Table, logged []loggedColumn, problem string) *layout {
	l := &layout{table: t, logged: logged, problem: problem}
	if at, embedded := s.lineage[t]; embedded {
		for l.link, l.root = at.link(), at.parent; s.lineage[l.root].parent != nil; {
			l.root = s.lineage[l.root].parent
		}
	}
	return l
}

// relinked reports whether a row has gone to another parent.
func (l *layout) relinked(old, row record.Row) bool {
	return slices.ContainsFunc(l.link, func(i int) bool { return !bytes.Equal(old.At(i).Bytes, row.At(i).Bytes) })
}

// onRoot returns the change that stands for one to an embedded table. A mark gets its key and its row from findRoots.
func (l *layout) onRoot(child side.Change) side.Change {
	change := side.Change{Kind: child.Kind, Table: l.root, Position: child.Position, Child: &child}
	if child.Kind == side.Delete {
		change.Kind = side.Put
	}
	if child.Problem != "" {
		change.Problem = fmt.Sprintf("in its embedded table %q, %s", child.Table.Name, child.Problem)
	}
	return change
}

// climber is a mark on its way up to its root. It has come to a column of the row with a key.
type climber struct {
	mark   *side.Change
	key    record.Key
	column int
}

// findRoots leaves a mark with no key if one of the row's ancestors is gone. That, or its move, follows in the log and marks the right roots.
func (s Source) findRoots(ctx context.Context, b *batch) error {
	if len(s.lineage) == 0 {
		return nil
	}
	waiting := map[*record.Table][]climber{}
	climb := func(mark *side.Change, t *record.Table, row record.Row) {
		at := s.lineage[t]
		waiting[at.parent] = append(waiting[at.parent], climber{mark, at.parentOf(row), at.column})
	}
	for i := range b.Changes {
		if mark := &b.Changes[i]; mark.Child != nil && mark.Kind == side.Put {
			climb(mark, mark.Child.Table, mark.Child.Row)
		}
	}
	for _, t := range slices.Backward(s.Tables) { // children first
		if s.lineage[t].parent == nil {
			for _, c := range waiting[t] {
				c.mark.Key, c.mark.Row = c.key, t.Mark(c.key, c.column)
			}
			continue
		}
		rows, err := s.links(ctx, t, waiting[t], b)
		if err != nil && !errors.Is(err, catalog.ErrChanged) {
			return err
		}
		for _, c := range waiting[t] {
			if err != nil {
				c.mark.Kind, c.mark.Problem = side.Reshape, err.Error()
			} else if row := rows[string(c.key)]; row != nil {
				climb(c.mark, t, row)
			}
		}
	}
	return nil
}

// links returns, by their keys, rows of an embedded table that have at least their links. It reads them unless the keys tell.
func (s Source) links(ctx context.Context, t *record.Table, climbers []climber, b *batch) (map[string]record.Row, error) {
	link, rows := s.lineage[t].link(), map[string]record.Row{}
	request := side.LookupRequest{Table: t, Columns: make([]byte, len(t.Columns))}
	for _, c := range climbers {
		if _, known := rows[string(c.key)]; known {
			continue
		} else if t.KeyHolds(link) {
			rows[string(c.key)] = t.Mark(c.key, c.column)
		} else {
			rows[string(c.key)], request.Keys = nil, append(request.Keys, c.key)
		}
	}
	if len(request.Keys) == 0 {
		return rows, nil
	}
	for _, i := range link {
		request.Columns[i] = 1
	}
	entries, err := s.lookUp(ctx, request, b)
	for _, entry := range entries {
		rows[string(entry.Key)] = entry.Row
	}
	return rows, err
}
