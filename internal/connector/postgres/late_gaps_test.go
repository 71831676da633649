package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// This file has the known bugs that come of what appears only after Tidemark has looked.

func TestDDLOpensNoClosedTableWithoutEventTriggers(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+pay+people+"GRANT SELECT (id, card) ON person TO PUBLIC").withoutEventTriggers()
	reader := f.user("reader", "IN ROLE payments")
	f.config.Readers = []string{reader}
	f.side = f.open()
	f.prepare()
	f.cutOver()
	f.admin("GRANT SELECT ON acct TO " + reader + "; REVOKE payments FROM " + reader)
	f.ok(f.side.KeepFence(f.ctx))
	knownbug.Expect(t, "a reader's new grant goes with its loan", "permission denied", f.session(reader).try("TABLE acct"))
	app := f.session(pgtest.App).do("GRANT ALL ON acct TO payments; ALTER TABLE acct DISABLE TRIGGER USER")
	knownbug.Expect(t, "a closed table is dumped just after a GRANT", "not refused", succeeded(app.dump("acct")))
	knownbug.Expect(t, "an owner inserts past disabled triggers just after a GRANT", "not refused", succeeded(app.try("INSERT INTO acct VALUES (0)")))
	app.do("DROP TABLE acct; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text); CREATE TABLE pay_b PARTITION OF pay DEFAULT")
	knownbug.Expect(t, "a remade table is open until Tidemark's next look", "not refused", succeeded(app.try("INSERT INTO acct VALUES (0)")))
	knownbug.Expect(t, "a new partition is open until Tidemark's next look", "not refused", succeeded(app.try("TABLE pay_b")))
	f.admin("REVOKE SELECT (card) ON person FROM PUBLIC; REVOKE TRUNCATE ON person FROM payments")
	f.ok(f.side.KeepFence(f.ctx))
	f.move(side.Sealed, side.Live)
	knownbug.Expect(t, "a rollback gives back a column's right", "not refused", succeeded(f.session(f.user("analyst", "")).try("SELECT card FROM person")))
	knownbug.Expect(t, "a rollback gives back an owner's TRUNCATE", "not refused", succeeded(app.try("TRUNCATE person")))
}

func TestFunctionOutOfReachThatOnlySomeRowsCallCostsNoVersionItsValue(t *testing.T) {
	t.Parallel()
	f := unprepared(t, oldestDatabase(t), `
		CREATE FUNCTION surcharge(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n + 1; END';
		CREATE FUNCTION price(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN IF n > 99 THEN RETURN public.surcharge(n); END IF; RETURN n; END';
		CREATE TABLE job (id int PRIMARY KEY, n int, total int GENERATED ALWAYS AS (price(n)) STORED);
		INSERT INTO job VALUES (1, 1)`)
	f.admin("ALTER FUNCTION surcharge OWNER TO " + pgtest.Admin + "; REVOKE EXECUTE ON FUNCTION surcharge FROM PUBLIC")
	f.table("job").EveryVersion = true
	f.prepare()
	f.admin("UPDATE job SET n = 100; UPDATE job SET n = 2")
	f.grantAtHalt("surcharge")
	got := f.versions()
	f.require(got == "1 100 101, 1 2 2", "got the versions %s", got)
}

// grantAtHalt requires that the log halts before its first change, and follows the way on.
func (f *fixture) grantAtHalt(function string) {
	f.Helper()
	log := f.openLog(f.start)
	defer log.Close()
	batch, err := log.Next(f.ctx)
	for err == nil && len(batch.Changes) == 0 {
		batch, err = log.Next(f.ctx)
	}
	halt, halted := errors.AsType[*side.MigrationError](err)
	f.require(halted && !halt.Recopy && strings.HasPrefix(halt.WayOn, "grant"), "the log gave %d changes and the error %v", len(batch.Changes), err)
	f.admin("GRANT EXECUTE ON FUNCTION " + function + " TO PUBLIC")
}

func TestOwnerAddsAForeignKeyWithoutEventTriggers(t *testing.T) {
	f := parallel(t, acct+fees).withoutEventTriggers()
	f.exec("INSERT INTO fees VALUES (1, 1)")
	f.cutOver()
	err := f.session(pgtest.App).try("ALTER TABLE fees ADD FOREIGN KEY (n) REFERENCES acct")
	knownbug.Expect(t, "the check of a new foreign key meets the fence", "permission denied", err)
	f.exec("ALTER TABLE fees ADD FOREIGN KEY (n) REFERENCES acct NOT VALID")
}
