package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestOwnerChangesForeignKeysOfClosedTables(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, `CREATE TABLE cust (id int PRIMARY KEY); CREATE TABLE inv (id int PRIMARY KEY, cust int REFERENCES cust);
			CREATE TABLE log (id int PRIMARY KEY, inv int) PARTITION BY RANGE (id); CREATE TABLE log_a PARTITION OF log DEFAULT;
			INSERT INTO cust VALUES (1); INSERT INTO inv VALUES (1, 1); INSERT INTO log VALUES (2, 1)`)
		const rights = `SELECT string_agg(concat(relname, attname, item), ' ' ORDER BY relname, attname, item::text)
			FROM pg_class c JOIN pg_attribute ON attrelid = c.oid, unnest(attacl) AS item WHERE relnamespace = 'public'::regnamespace`
		f.cutOver()
		app := f.session(pgtest.App)
		for _, ddl := range []string{
			"ALTER TABLE inv ADD payer int REFERENCES cust DEFERRABLE INITIALLY DEFERRED; CREATE INDEX ON inv (payer)",
			"ALTER TABLE cust ALTER id TYPE bigint",
			"ALTER TABLE inv ALTER cust TYPE bigint; ALTER TABLE inv ADD UNIQUE (cust)",
			"ALTER TABLE log ADD CONSTRAINT later FOREIGN KEY (inv) REFERENCES inv",
			"ALTER TABLE inv ADD CONSTRAINT own FOREIGN KEY (id) REFERENCES cust NOT VALID",
			"ALTER TABLE inv VALIDATE CONSTRAINT own",
		} {
			for _, table := range []string{"cust", "inv", "log_a"} {
				app.do("BEGIN;" + ddl).fenced("TABLE " + table)
				f.require(app.do("ROLLBACK").do("BEGIN;"+ddl).dump(table) != nil, "%s was dumped after %s", table, ddl)
				app.do("ROLLBACK")
			}
			app.do(ddl)
		}
		app.refused("23503", "ALTER TABLE log ADD FOREIGN KEY (id) REFERENCES inv")
		app.do("CREATE INDEX CONCURRENTLY ON inv (id, cust)")

		// A table that is live gets nothing from stale rows.
		app.do("CREATE TABLE live AS SELECT 1 AS cust; CREATE FUNCTION newest() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN max(id) FROM cust; END'")
		app.fenced("ALTER TABLE live ADD last int DEFAULT newest()", "LOCK log; TABLE log")
		f.move(side.Sealed, side.Live)
		f.want(rights, "")
		app.do("TABLE cust; TABLE inv; TABLE log_a")
	})
}

func TestOtherTablesAreAlteredThoughTheMigrationsUserHasLostARight(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.cutOver()
	f.admin("REVOKE SET ON PARAMETER session_replication_role FROM tidemark")
	f.exec("CREATE TABLE other (id int); ALTER TABLE other ALTER id TYPE bigint; CREATE INDEX ON other (id); GRANT SELECT ON other TO PUBLIC")
}

func TestStatementThatCommitsHalfWayLeavesTheOwnerNoLoan(t *testing.T) {
	f := parallel(t, acct+"CREATE TABLE log (id int PRIMARY KEY, acct bigint REFERENCES acct) PARTITION BY RANGE (id); CREATE TABLE log_a PARTITION OF log FOR VALUES FROM (0) TO (9)")
	f.cutOver()
	app := f.session(pgtest.App).do("ALTER TABLE log DETACH PARTITION log_a CONCURRENTLY")
	f.require(app.dump("acct") != nil && app.dump("log_a") != nil, "a closed table was dumped")
}
