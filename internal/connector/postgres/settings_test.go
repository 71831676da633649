package postgres_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The server ignores the case of a setting's name, and the driver sends settings in any order.
func TestSettingsInTheURLChangeNoValue(t *testing.T) {
	f := parallel(t, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)")
	f.cutOver()
	f.config.URL += "&timezone=Asia/Tokyo&datestyle=German&default_query_exec_mode=simple_protocol"
	for id := range 24 {
		f.side.Close()
		f.side = f.open()
		f.ok(f.apply(f.put("t", id, 0)))
	}
	f.want("SELECT count(*) FROM t WHERE at <> '2000-01-01 00:00+00'", "0")
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{}: {Generation: 9}}))
}

func TestTransactionTimeoutEndsNeitherTheStartNorASlowLog(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct+"CREATE TABLE unmigrated (n int)")
	if f.text("current_setting('server_version_num')::int < 170000") == "true" {
		t.Skip("transaction_timeout came with PostgreSQL 17")
	}
	const outlastsTimeout = 1500 * time.Millisecond
	f.admin("ALTER ROLE tidemark SET transaction_timeout = '1s'")
	f.side = f.open()
	writer, prepared := f.session(pgtest.App).do("BEGIN; INSERT INTO unmigrated VALUES (1)"), make(chan error, 1)
	go func() { prepared <- f.side.Prepare(f.ctx) }()
	time.Sleep(outlastsTimeout)
	writer.do("COMMIT")
	f.ok(<-prepared)

	log := f.openLog(f.head())
	f.exec("UPDATE acct SET note = (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 1000) g)")
	time.Sleep(outlastsTimeout)
	f.require(len(f.drain(log, f.head())) == 1000, "the log lost changes")
}

func TestQuotingEveryNameHidesNoRefusedType(t *testing.T) {
	f := parallel(t, "CREATE TABLE t (n int PRIMARY KEY, r regclass)")
	f.admin("ALTER DATABASE " + f.name + " SET quote_all_identifiers = on")
	_, problems, err := f.open().Describe(f.ctx, nil)
	f.ok(err)
	f.problem(problems, "regclass")
}

func TestDatabaseInAnotherEncodingGivesUTF8(t *testing.T) {
	t.Parallel()
	d := sharedDatabase(t)
	d.name += "_latin1"
	d.server.MustExec(t, pgtest.Admin, fmt.Sprintf("CREATE DATABASE %s OWNER %s ENCODING LATIN1 LOCALE 'C' TEMPLATE template0", d.name, pgtest.App))
	f := prepared(t, d, `CREATE TABLE U&"caf\00E9" (k text PRIMARY KEY)`)
	f.exec(`INSERT INTO U&"caf\00E9" VALUES (U&'\00FF')`)
	put := f.put("café", "ÿ")
	f.same("the scan", f.scan("café"), content{string(put.Key): put.Row})
	f.same("the log", f.replay(content{}, "café", f.changes(f.start)), f.scan("café"))
	f.cutOver()
	f.ok(f.apply(f.put("café", "é")))
	f.want(`SELECT min(ascii(k)) FROM U&"caf\00E9"`, "233")
	err := f.apply(f.put("café", "€"))
	f.require(strings.Contains(fmt.Sprint(err), "cannot store"), "got error %v", err)
}

// The user is named like the server and the password starts with its port, so that a misreading reaches that server.
func TestUnescapedPasswordIsNotQuoted(t *testing.T) {
	t.Parallel()
	address := fmt.Sprint("127.0.0.1:", sharedDatabase(t).server.Port)
	_, err := postgres.Open(t.Context(), side.Config{URL: "postgres://" + address + "/private@" + address + "/ledger"})
	if err == nil || strings.Contains(err.Error(), "private") {
		t.Errorf("got error %v", err)
	}
}
