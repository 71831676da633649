// Package state keeps a migration's record in the database that it governs:
// the fence, the lanes' cursors, and what each table was like when it joined.
//
// All of it is in the schema _tidemark, whose comment names its format. Each
// change is one call of a function there, in sql/. So it is atomic, the server
// decides whether it counts, and a caller that stalls holds no lock. Any number
// of goroutines and processes may share the state.
package state

import (
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// The names by which the log and the errors show what is Tidemark's own.
const (
	Schema      = "_tidemark"
	Publication = "tidemark"
	// FencePrefix is the prefix of the logical message that is a fence record.
	FencePrefix = "tidemark fence"
	// ClosedHint tells the read guard's refusal from one that a function of the application raises.
	ClosedHint = "Tidemark has closed this copy. Use the side that is live."
)

// State is one migration's view of the database.
type State struct {
	Pool      *pgxpool.Pool
	Migration string
	// aside says that the migration has finished, and that its schema has been given asideName.
	aside bool
	// joining, if not nil, has the only tables whose users a move of the fence may end.
	joining []uint32
	// ousts says that a table's writers are ended, and not waited for, since another side serves it.
	ousts bool
}

func (s State) asideName() string { return Schema + "_" + s.Migration }

// own has a statement name this migration's schema.
func (s State) own(sql string) string {
	if !s.aside {
		return sql
	}
	return strings.ReplaceAll(sql, Schema+".", s.asideName()+".")
}

func (s State) exec(ctx context.Context, sql string, args ...any) error {
	_, err := s.Pool.Exec(ctx, s.own(sql), args...)
	return Translate(err)
}

// Poll calls done until it returns true or fails, at gaps that grow from a
// fraction of a millisecond to longestGap.
func Poll(ctx context.Context, longestGap time.Duration, done func() (bool, error)) error {
	return retry.Pace{First: min(200*time.Microsecond, longestGap), Longest: longestGap}.Until(ctx, func() (bool, error) {
		ok, err := done()
		return ok || err != nil, err
	})
}
