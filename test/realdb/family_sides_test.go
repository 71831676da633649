package realdb

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

var goodsFamily = []string{"carts", "goods", "fees"}

func TestEmbeddedTablesAreClosedAgainOnASourceFromBeforeTheirWave(t *testing.T) {
	m := prepare(t, setup{schema: goodsSchema + acct, file: "tables: [carts, goods, fees]" + goodsFile})
	beforeBoth, again := m.keepPostgres(), m.keepPostgres()
	m.start()
	m.cutover()
	m.cli.Must("finish")
	for _, putBack := range []func(){beforeBoth, func() { m.moveWave("acct", appUsers); m.awaitLooksAtSource(); again() }} {
		m.awaitLooksAtSource()
		putBack()
		m.awaitTrue("count(*) = 3 FROM pg_class WHERE relforcerowsecurity AND relname <> 'acct'")
		for _, table := range goodsFamily {
			m.wantClosedForGood(table)
		}
	}
}

func TestFamilyLeavesALiveTargetWhole(t *testing.T) {
	m := migrate(t, setup{schema: goodsSchema + acct, file: goodsFile})
	m.cutover()
	m.settle()
	m.cli.Refused(`leaves only with table "carts"`, "leave", "fees")
	m.leaveUntil("carts", `"live":"source"`)()
	for _, table := range goodsFamily {
		m.awaitRouteOf(table, "source")
		m.pg.MustExec(t, pgtest.App, fmt.Sprintf("INSERT INTO %s SELECT * FROM %[1]s WHERE false", table))
	}
	m.wantYielded("carts")
	m.wantSourceClosed()
	m.rollback()
	m.cutover()
	m.pg.MustExec(t, pgtest.App, "UPDATE fees SET cents = 6")
}
