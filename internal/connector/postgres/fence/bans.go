package fence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// lackedQuery finds the privileges that the users $1 have on no column of the tables $2, even among those that the fence has taken.
// The catalog's lists are read beside the fence's, since only they are of the same snapshot.
const lackedQuery = `
	WITH granted AS MATERIALIZED (
		SELECT object::oid, grantee::oid, unnest(privileges) AS privilege FROM _tidemark.grants WHERE NOT lent
		UNION SELECT oid, grantee, privilege_type FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner))) WHERE oid = ANY ($2::text[]::oid[])
		UNION SELECT attrelid, grantee, privilege_type FROM pg_attribute, aclexplode(attacl) WHERE attrelid = ANY ($2::text[]::oid[]) AND attnum > 0
	), users AS (
		SELECT r.oid, place FROM unnest($1::text[]) WITH ORDINALITY AS given (name, place) JOIN pg_roles r ON rolname = name
	), tables AS (
		SELECT oid, place FROM unnest($2::text[]::oid[]) WITH ORDINALITY AS given (oid, place) JOIN pg_class USING (oid)
	), lacked (who, what, privilege) AS (
		SELECT u.place, t.place, privilege FROM users u, tables t, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) AS privilege
		WHERE NOT has_table_privilege(u.oid, t.oid, privilege)
		EXCEPT
		SELECT u.place, t.place, privilege FROM users u, tables t JOIN granted ON object = t.oid WHERE CASE grantee WHEN 0 THEN true ELSE pg_has_role(u.oid, grantee, 'MEMBER') END)
	SELECT u.place, t.place, array_remove(array_agg(privilege), NULL)
	FROM users u CROSS JOIN tables t LEFT JOIN lacked ON (who, what) = (u.place, t.place) GROUP BY 1, 2`

// Bans implements side.TableFencer.
func (s *Keeper) Bans(ctx context.Context) (side.Bans, error) {
	var users, identities []string
	err := s.Pools.Control.QueryRow(ctx, "SELECT ARRAY(SELECT rolname::text FROM pg_roles WHERE rolname = ANY ($1::text[]))", s.Config.AppUsers).Scan(&users)
	if err != nil || len(users) == 0 {
		return nil, err
	}
	bans, tables := side.Bans{}, s.Config.Tables
	for _, t := range tables {
		identities = append(identities, t.Identity)
	}
	var user, table int
	var lacked []string
	rows, _ := s.Pools.Control.Query(ctx, lackedQuery, users, identities)
	_, err = pgx.ForEachRow(rows, []any{&user, &table, &lacked}, func() error {
		var banned []record.OpKind
		for kind, needed := range store.PrivilegesOf {
			if slices.ContainsFunc(needed, func(privilege string) bool { return slices.Contains(lacked, privilege) }) {
				banned = append(banned, record.OpKind(kind))
			}
		}
		name := tables[table-1].Name
		if bans[name] == nil {
			bans[name] = map[string][]record.OpKind{}
		}
		bans[name][users[user-1]] = banned
		return nil
	})
	return bans, err
}
