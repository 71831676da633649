package catalog

import (
	"context"
	_ "embed" // for the query
	"errors"
	"fmt"
	"regexp"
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

// qualifiedName finds a user's objects, since only the server's own are printed without a schema.
var qualifiedName = regexp.MustCompile(`'[^']*'|((?:[a-z_][\w$]*|(?:"[^"]*")+)\.(?:[\w$]+|(?:"[^"]*")+)?)|"[^"]*"`)

func usersObjects(sql string) (names []string) {
	for _, match := range qualifiedName.FindAllStringSubmatch(sql, -1) {
		if match[1] != "" {
			names = append(names, match[1])
		}
	}
	return names
}

// mayRunUsersCode reports whether some SQL names a user's object, other than a type whose checks use only the server's own functions.
func (f *facts) mayRunUsersCode(sql string) bool {
	return slices.ContainsFunc(usersObjects(sql), func(name string) bool {
		for oid, t := range f.types {
			if t.SQL != name {
				continue
			}
			runs := false
			f.visitTypes(oid, func(part typeFacts) {
				runs = runs || slices.ContainsFunc(f.domainChecks[part.OID], func(c domainCheckFacts) bool { return usersObjects(c.Expression) != nil })
			})
			return runs
		}
		return true
	})
}

// computation returns the query for the value of a column's default. It leaves out a domain's checks that Tidemark's user must not run.
func (f *facts) computation(a attributeFacts) string {
	typ := a.Native
	if f.mayRunUsersCode(typ) {
		typ = f.baseName(a.Type, typ)
	}
	return fmt.Sprintf("SELECT CAST((%s) AS %s)", a.Default, typ)
}

// computeDefaults has the server compute the constant defaults that constantDefault cannot read, each distinct one once.
func (f *facts) computeDefaults(ctx context.Context, tx pgx.Tx) error {
	f.computed = map[string][]byte{}
	for _, t := range f.tables {
		for _, number := range t.constants {
			a := t.attributes[number-1]
			if _, known := f.computed[f.computation(a)]; known || constantDefault(f.column(a)) != nil || f.mayRunUsersCode(f.computation(a)) {
				continue
			}
			results, err := tx.Conn().PgConn().Exec(ctx, "SAVEPOINT computing; "+f.computation(a)+"; RELEASE computing").ReadAll()
			if f.computed[f.computation(a)] = nil; err == nil {
				f.computed[f.computation(a)] = results[1].Rows[0][0]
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
	text := f.computed[f.computation(a)]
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
