package postgres_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const people = `CREATE TABLE person (id int PRIMARY KEY, name text, card text); CREATE TABLE "Next of kin" (LIKE person INCLUDING ALL);`

// rightsOf is a query for all that some users may do to the tables and their columns.
func rightsOf(users []string) string {
	return `SELECT string_agg(concat_ws(' ', who, relname, col, needed), E'\n' ORDER BY who, relname, col, needed)
		FROM pg_class c, unnest('{` + strings.Join(users, ",") + `}'::text[]) AS who, unnest('{NULL,id,name,card}'::text[]) AS col,
		     unnest('{SELECT,INSERT,UPDATE,TRUNCATE}'::text[]) AS privilege, unnest('{""," WITH GRANT OPTION"}'::text[]) AS option, concat(privilege, option) AS needed
		WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'
		  AND CASE WHEN col IS NULL THEN has_table_privilege(who, c.oid, needed) WHEN privilege <> 'TRUNCATE' THEN has_column_privilege(who, c.oid, col, needed) END`
}

// changeOfRights returns a random statement. Unless it may be any, it revokes only on whole tables, and only rights that have placeholders.
func changeOfRights(random *rand.Rand, users []string, anyRevoke bool) string {
	pick := func(among ...string) string { return among[random.IntN(len(among))] }
	table, user := pick("person", `"Next of kin"`), pick(users...)
	on := " ON " + pick(table, table, "ALL TABLES IN SCHEMA public")
	whole := pick("SELECT", "INSERT", "SELECT, INSERT, UPDATE")
	granted := pick(whole, whole, "ALL", "TRUNCATE", "SELECT (card)", "SELECT (id, name)", "INSERT (id, card)", "ALL (name)")
	revoked := whole
	if anyRevoke {
		revoked = granted
	}
	statement := pick(
		"GRANT "+granted+on+" TO "+user, "GRANT "+granted+on+" TO "+pick(user, user, "PUBLIC"), "GRANT "+granted+on+" TO "+user+" WITH GRANT OPTION",
		"REVOKE "+revoked+on+" FROM "+user, "REVOKE "+revoked+on+" FROM "+pick(user, "PUBLIC"), "REVOKE GRANT OPTION FOR "+revoked+on+" FROM "+user,
		pick("ALTER TABLE "+table+" OWNER TO "+user, "REASSIGN OWNED BY "+pick(users...)+" TO "+user))
	return pick(statement, statement, fmt.Sprintf(`DO $$BEGIN EXECUTE convert_from('\x%x', 'UTF8'); END$$`, statement))
}

func TestReopenedSideHasTheRightsOfATwinThatWasNeverClosed(t *testing.T) {
	t.Parallel()
	for seed, open := range []func(testing.TB) database{sharedDatabase, sharedDatabase, oldestDatabase, oldestDatabase, sharedDatabase, oldestDatabase} {
		migrator, triggers := []string{pgtest.Admin, pgtest.Migrator}[seed%2], seed%2 == 0
		if seed >= 4 {
			migrator, triggers = pgtest.Migrator, true
		}
		t.Run(fmt.Sprint(migrator, seed), func(t *testing.T) {
			t.Parallel()
			f, twin := unprepared(t, open(t), people), unprepared(t, open(t), people)
			users := []string{f.user("ann", ""), f.user("bob", ""), f.user("eve", "")}
			f.admin("GRANT " + strings.Join(users, ", ") + " TO tidemark")
			if !triggers {
				f.withoutEventTriggers()
			}
			f.config.URL = f.url(migrator)
			f.side = f.open()
			f.prepare()
			closed, live := f.session(pgtest.Admin), twin.session(pgtest.Admin)
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			for range 15 {
				f.cutOver()
				var changes []string
				for range 6 {
					change := changeOfRights(random, users, triggers)
					changes = append(changes, change)
					live.do(change)
					closed.do(change)
					f.ok(f.side.KeepFence(f.ctx))
					closed.do(`DO $$BEGIN ASSERT NOT EXISTS (SELECT FROM unnest('{` + strings.Join(users, ",") + `}'::text[]) AS who
						WHERE has_any_column_privilege(who, 'person', 'SELECT, INSERT')), 'a closed table is open'; END$$`)
				}
				f.want("SELECT count(*) FROM _tidemark.forgotten_grants", "0")
				f.move(side.Sealed, side.Live)
				got, want := f.text(rightsOf(users)), twin.text(rightsOf(users))
				f.require(got == want, "after\n%s\nthe rights are\n%s\nand the twin's\n%s", strings.Join(changes, "\n"), got, want)
			}
		})
	}
}
