package catalog

import (
	"context"
	_ "embed" // for the query
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/record"
)

//go:embed sql/constant_defaults.sql
var constantDefaultsQuery string

// constantFacts names a column whose default always gives one value.
type constantFacts struct {
	Table  uint32
	Number int16
}

// computation returns the query for the value of a column's default.
func (a attributeFacts) computation() string {
	return fmt.Sprintf("SELECT CAST((%s) AS %s)", a.Default, a.Native)
}

// computeDefaults has the server compute the constant defaults that constantDefault cannot read, each distinct one once.
func (f *facts) computeDefaults(ctx context.Context, tx pgx.Tx) error {
	if err := f.readKeyParts(ctx, tx); err != nil {
		return err
	}
	f.computed = map[string][]byte{}
	for _, t := range f.tables {
		for _, number := range t.constants {
			a := t.attributes[number-1]
			if _, known := f.computed[a.computation()]; known || constantDefault(f.column(a)) != nil {
				continue
			}
			results, err := tx.Conn().PgConn().Exec(ctx, "SAVEPOINT computing; "+a.computation()+"; RELEASE computing").ReadAll()
			if f.computed[a.computation()] = nil; err == nil {
				f.computed[a.computation()] = results[1].Rows[0][0]
			} else if givesNoValue(err) {
				_, err = tx.Exec(ctx, "ROLLBACK TO computing; RELEASE computing")
			}
			if err != nil {
				return fmt.Errorf("compute the default of column %q of %s: %w", a.Name, t.sql(), err)
			}
		}
	}
	return nil
}

// defaultOf returns a row with the value that a column's default always gives, or nil.
func (f *facts) defaultOf(a attributeFacts, described record.Column, c Column) record.Row {
	text := f.computed[a.computation()]
	if text == nil {
		return constantDefault(described, c)
	}
	row, err := c.Codec.AppendParsed(nil, text)
	if err != nil {
		return nil
	}
	return row
}

// givesNoValue reports whether a default fails for its own sake, as one does that is out of its column's range, or whose type this user may not name.
func givesNoValue(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains([]string{"22", "23", "25", "42", "P0"}, failure.Code[:2])
}
