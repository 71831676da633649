package postgres_test

import (
	"errors"
	"fmt"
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
	refusal := fmt.Sprint(f.side.Rehearse(f.ctx))
	f.require(strings.Contains(refusal, "no event triggers") && strings.Contains(refusal, f.keepersFix()), "the rehearsal gave %s", refusal)
	f.admin(f.keepersFix())
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
	f.admin("GRANT SELECT ON acct TO " + reader + "; REVOKE payments FROM " + reader)
	f.ok(f.side.KeepFence(f.ctx))
	f.session(reader).do("TABLE acct")
	app := f.session(pgtest.App).do("GRANT ALL ON acct TO payments")
	app.refused(denied, "ALTER TABLE acct DISABLE TRIGGER USER")
	f.require(app.dump("acct") != nil, "a closed table was dumped just after a GRANT")
	app.fenced("INSERT INTO acct VALUES (0)")
	app.do("DROP TABLE acct; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text); CREATE TABLE pay_b PARTITION OF pay DEFAULT")
	app.fenced("INSERT INTO acct VALUES (0)", "TABLE pay_b")
	f.admin("REVOKE SELECT (card) ON person FROM PUBLIC; REVOKE TRUNCATE ON person FROM payments")
	f.ok(f.side.KeepFence(f.ctx))
	f.move(side.Sealed, side.Live)
	f.session(f.user("analyst", "")).refused(denied, "SELECT card FROM person")
	app.refused(denied, "TRUNCATE person")
}

func TestDDLOpensNoTableThatAnEarlierReleaseClosedWithoutEventTriggers(t *testing.T) {
	f := parallel(t, acct)
	f.cutOver()
	app := f.withoutEventTriggers().session(pgtest.App).do("GRANT ALL ON acct TO payments")
	knownbug.Expect(t, "a closed table is dumped just after a GRANT", "not refused", succeeded(app.dump("acct")))
	app.do("DROP TABLE acct;" + acct)
	knownbug.Expect(t, "a remade table is open until Tidemark's next look", "not refused", succeeded(app.try("INSERT INTO acct VALUES (0)")))
}

func TestEventTriggersThatAreSwitchedOffBlockTheCutover(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "event_triggers = off"), acct)
	refusal := fmt.Sprint(f.side.Rehearse(f.ctx))
	f.require(strings.Contains(refusal, "set event_triggers to on"), "the rehearsal gave %s", refusal)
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
