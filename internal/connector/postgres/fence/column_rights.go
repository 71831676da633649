package fence

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/side"
)

// withheldColumns lists, for each right that one of the users $2 has on only some columns of one of the tables $1, the columns that it lacks.
// Nobody can write a generated one.
const withheldColumns = `
	SELECT attrelid, rolname::text, privilege, array_agg(attname::text ORDER BY attnum)
	FROM pg_attribute, pg_roles r, unnest('{SELECT,INSERT,UPDATE}'::text[]) AS privilege
	WHERE attrelid IN (SELECT attrelid FROM pg_attribute WHERE attrelid = ANY ($1) AND attnum > 0 AND attacl IS NOT NULL)
	  AND attnum > 0 AND NOT attisdropped AND rolname = ANY ($2) AND (privilege = 'SELECT' OR attgenerated = '' AND attidentity <> 'a')
	  AND has_any_column_privilege(r.oid, attrelid, privilege) AND NOT has_column_privilege(r.oid, attrelid, attnum, privilege)
	GROUP BY 1, 2, 3 ORDER BY 1, 2, 3`

// ColumnRightRisks finds the columns that PostgreSQL keeps from the application, and that the target would not.
func (s *Keeper) ColumnRightRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.Risked.Get(ctx, s.State, "column rights", func() (risks []side.Problem, _ error) {
		var table uint32
		var user, privilege string
		var columns []string
		rows, _ := s.Pools.Control.Query(ctx, withheldColumns, slices.Collect(maps.Keys(tables)), s.Config.AppUsers)
		_, err := pgx.ForEachRow(rows, []any{&table, &user, &privilege, &columns}, func() error {
			t := tables[table].Table
			columns = slices.DeleteFunc(columns, func(name string) bool {
				i := t.ColumnIndex(name)
				return i < 0 || t.Columns[i].Excluded || privilege == "UPDATE" && slices.Contains(t.Key, i) // A document's key never changes.
			})
			if len(columns) > 0 {
				risks = append(risks, side.Problem{
					// A column that must not be read has to be excluded before the copy. A right to write counts only from the cutover.
					Table: t.Name, Lost: t.Name + ".column_grants", Warning: privilege != "SELECT",
					Text: fmt.Sprintf("the user %s lacks %s on the columns %q of %s, and the target has no rights on single fields, so there it would have that right", user, privilege, columns, t.Name),
					Fix:  "exclude those columns, or grant the right on the whole table",
				})
			}
			return nil
		})
		return risks, err
	})
}
