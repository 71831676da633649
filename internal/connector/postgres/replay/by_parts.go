package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// maxRejections bounds the search for the rows that a batch is refused for.
	maxRejections = 32
	// maxPasses bounds the search for an order in which unique values can change hands.
	maxPasses = 8
)

// parts writes a batch that was refused as a whole, a part at a time.
type parts struct {
	conn      *pgxpool.Conn
	movements []movement
	rejected  side.RejectedError
	named     map[side.RowID]bool
}

// applyByParts finds the rows that are refused. There may be none: a key that the
// table cannot hold is rightly absent after a Delete, and rows may only need another order.
func applyByParts(ctx context.Context, conn *pgxpool.Conn, begin []store.Query, steps []step) ([]movement, error) {
	if err := store.Run(ctx, conn, begin...); err != nil {
		return nil, err
	}
	p := parts{conn: conn, named: map[side.RowID]bool{}}
	for _, planned := range steps {
		rest, err := p.handOver(ctx, planned)
		for i := 0; i < len(rest) && err == nil && len(p.rejected.Rows) < maxRejections; i++ {
			err = p.take(ctx, rest[i])
		}
		if err != nil {
			return nil, err
		} else if len(p.rejected.Rows) >= maxRejections {
			break
		}
	}
	if len(p.rejected.Rows) > 0 {
		return nil, &p.rejected
	}
	return p.movements, nil
}

// handOver writes the rows of a table with unique values, each once the value that it takes is free, and returns
// the steps for the rest. Where values go round a ring, no order will do, and those rows are deleted first.
func (p *parts) handOver(ctx context.Context, s step) (rest []step, err error) {
	if !s.inserts || s.fresh || s.table.upsert != "" {
		return []step{s}, nil
	}
	written := map[string]bool{}
	isWritten := func(c side.Change) bool { return written[string(c.Key)] }
	left := slices.Clone(s.changes)
	for pass := 0; pass < maxPasses && len(left) > 0; pass++ {
		before, refused := len(left), 0
		_, err := store.Bisect(left, func(changes []side.Change) error {
			err := p.try(ctx, s, changes)
			for i := 0; i < len(changes) && err == nil; i++ {
				written[string(changes[i].Key)] = true
			}
			return err
		}, func(side.Change, error) bool { refused++; return refused < maxRejections })
		if err != nil {
			return nil, err
		}
		// A renumbering that fails from one end passes from the other.
		left = slices.DeleteFunc(left, isWritten)
		if slices.Reverse(left); len(left) == before && pass > 0 {
			break
		}
	}
	if len(left) == 0 {
		return nil, nil
	}
	s.changes = slices.DeleteFunc(slices.Clone(s.changes), isWritten)
	if len(s.later) > 0 {
		rest = append(rest, step{table: s.table, changes: s.later})
	}
	if len(s.table.contested) > 0 {
		rest = append(rest, step{table: s.table, changes: s.changes, ifChanged: s.table.contested})
	}
	return append(rest, s), nil
}

// take writes what it can of a step, and notes the rows that are refused.
func (p *parts) take(ctx context.Context, s step) error {
	_, err := store.Bisect(s.changes, func(changes []side.Change) error { return p.try(ctx, s, changes) }, func(change side.Change, err error) bool {
		id := side.IDOf(change.Table, change.Key)
		if !p.named[id] && (s.inserts || s.deletes() && s.ifChanged == nil && !store.MayBeOfRows(runPart(ctx, p.conn, read.ParseKey(s.table.Relation, change.Key)))) {
			p.named[id] = true
			p.rejected.Rows = append(p.rejected.Rows, side.Rejection{Table: change.Table, Key: change.Key, Reason: err.Error(), Collides: store.IsCollision(err)})
		}
		return len(p.rejected.Rows) < maxRejections
	})
	return err
}

// try blames the rows for an error that the same statement does not give without them.
func (p *parts) try(ctx context.Context, s step, changes []side.Change) error {
	err := p.write(ctx, s, changes)
	if s.onlyInserts = errors.Is(err, store.ErrOnlyInserts); s.onlyInserts {
		if err = p.write(ctx, s, changes); store.IsCollision(err) {
			return store.ErrOnlyInserts // so the row that is in the way will stay
		}
	}
	if store.BlameOf(err) == store.Possible && p.write(ctx, s, nil) == nil {
		return &store.BadValueError{Code: state.Code(err), Reason: store.UnfitValue}
	}
	return err
}

func (p *parts) write(ctx context.Context, s step, changes []side.Change) error {
	before := len(p.movements)
	queries, err := s.queries(changes, &p.movements)
	if err == nil {
		err = runPart(ctx, p.conn, queries...)
	}
	if err != nil {
		p.movements = p.movements[:before]
	}
	return err
}

// runPart runs queries whose failure leaves the transaction as it was.
func runPart(ctx context.Context, conn *pgxpool.Conn, queries ...store.Query) error {
	end := []store.Query{{SQL: "RELEASE part"}}
	err := store.Run(ctx, conn, slices.Insert(queries, 0, store.Query{SQL: "SAVEPOINT part"})...)
	if err != nil {
		end = slices.Insert(end, 0, store.Query{SQL: "ROLLBACK TO part"})
	}
	return cmp.Or(store.Run(ctx, conn, end...), store.BlamingRows(err))
}
