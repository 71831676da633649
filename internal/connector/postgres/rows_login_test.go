package postgres_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const rowsUser = "rows_login"

// makingRowsUser keeps two tests from making the user on one server at once.
var makingRowsUser sync.Mutex

// useRowsLogin has the side, when it is next opened, work on rows as rowsUser.
func (f *fixture) useRowsLogin() {
	f.Helper()
	makingRowsUser.Lock()
	defer makingRowsUser.Unlock()
	f.admin(`DO $$BEGIN
		CREATE USER ` + rowsUser + ` PASSWORD '` + pgtest.Password + `' IN ROLE ` + pgtest.App + `, pg_read_all_stats ROLE ` + pgtest.Migrator + `;
		GRANT SET ON PARAMETER session_replication_role TO ` + rowsUser + `;
	EXCEPTION WHEN duplicate_object THEN END$$`)
	f.config.URL += "&rows_user=" + rowsUser + "&rows_password=" + pgtest.Password
}

func TestRowsLoginKeepsAnOwnersFunctionFromTheMigrationsRights(t *testing.T) {
	t.Parallel()
	d := ownDatabase(t)
	// This spy counts the rows login with the owner.
	lenient := strings.NewReplacer("CASE current_user WHEN '"+pgtest.App+"'", "CASE WHEN current_user <> '"+pgtest.Migrator+"'",
		"ELSIF current_user <> '"+pgtest.App+"'", "ELSIF current_user = '"+pgtest.Migrator+"'").Replace(spy)
	f := unprepared(t, d, lenient+acct+escapes+`CREATE TABLE checked (id int PRIMARY KEY CHECK (spy(id) > 0));
		CREATE FUNCTION known(int8) RETURNS bool LANGUAGE sql AS 'SELECT spy(EXISTS (SELECT FROM acct WHERE id = $1))';
		CREATE TABLE pay (id int8 PRIMARY KEY CHECK (known(id)))`)
	f.useRowsLogin()
	f.side = f.open()
	f.prepare()
	f.asOwnerOnly("a scan", func() { f.scan("folded") })
	f.asOwnerOnly("the gateway", func() { f.execute(f.op(record.Add, "acct", 1, 1)) })
	f.cutOver()
	f.side = f.open() // a session works out an index once
	f.asOwnerOnly("a scan of the closed side", func() { f.scan("folded") })
	for _, table := range []string{"folded", "quoted", "held", "checked", "pay"} {
		f.asOwnerOnly("replay into "+table, func() { f.ok(f.apply(f.put(table, 1))) })
	}
	const nextOID = "lo_create(0)::int8"
	before := f.text(nextOID)
	f.ok(f.apply(f.put("checked", 2)))
	f.want(nextOID+" - "+before, "1")
	f.want("SELECT count(*) FROM checked", "2")
}
