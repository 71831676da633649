package postgres_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// op makes an op on a table whose first column is its key. An update or an add has values for the columns after that.
func (f *fixture) op(kind record.OpKind, table string, key int, values ...any) record.Op {
	change := f.put(table, append([]any{key}, values...)...)
	op := record.Op{Kind: kind, Table: change.Table, Key: change.Key}
	switch kind {
	case record.Put, record.Insert:
		op.Row = change.Row
	case record.Update, record.Add:
		named := slices.Repeat([]record.Value{{State: record.Unchanged}}, len(op.Table.Columns))
		copy(named[1:], row(values...).Values(nil, len(values)))
		op.Row = record.NewRow(named...)
	}
	return op
}

func (f *fixture) execute(ops ...record.Op) side.Outcome {
	return f.side.Execute(f.ctx, 0, []side.Txn{ops})[0]
}

func (f *fixture) executeLater(ops ...record.Op) <-chan side.Outcome {
	outcome := make(chan side.Outcome, 1)
	go func() { outcome <- f.execute(ops...) }()
	return outcome
}

// The commit is followed by a query, which here times out on a catalog's lock.
func TestErrorAfterACommitDoesNotRunTheTransactionAgain(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct+`
		CREATE FUNCTION await() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON acct INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION await()`)
	f.prepare()
	gate, backup, vacuum := f.session(pgtest.Admin).do("SELECT pg_advisory_lock(1)"), f.session(pgtest.Admin), f.session(pgtest.Admin)
	// Once the catalog is locked, only statements that have run before can run.
	const open, timedOut = "SELECT pg_advisory_unlock(1)", "canceling statement due to lock timeout"
	gate.do("SELECT pg_advisory_lock(1)").do(open)
	payment := f.executeLater(f.op(record.Add, "acct", 1, 100))
	f.await("SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
	backup.do("BEGIN; SELECT count(*) FROM pg_proc")
	locked := make(chan error, 1)
	go func() { locked <- vacuum.try("BEGIN; LOCK pg_proc; COMMIT") }()
	for waiting := false; !waiting; {
		f.ok(backup.conn.QueryRow(f.ctx, "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'relation' AND NOT granted").Scan(&waiting))
	}
	gate.do(open)
	for !strings.Contains(f.server.Log(), timedOut) {
		backup.do("SELECT pg_sleep(0.05)")
	}
	backup.do("COMMIT")
	f.ok(<-locked)
	f.ok((<-payment).Err)
	f.want("SELECT bal FROM acct WHERE id = 1", "100")
}

func TestReadThatWaitsForTheCloseIsRefusedByTheFence(t *testing.T) {
	f := parallel(t, acct)
	f.move(side.Frozen)
	closing := f.session(pgtest.Migrator).do("BEGIN; SELECT _tidemark.move('m1', 1, 3)")
	read := f.executeLater(f.op(record.Get, "acct", 1))
	f.await("SELECT count(*) > 0 FROM pg_locks l JOIN pg_database d ON d.oid = l.database WHERE locktype = 'advisory' AND NOT granted AND datname = current_database()")
	closing.do("COMMIT")
	_, fenced := (<-read).Err.(*side.FencedError) //nolint:errorlint // It is not wrapped in another refusal.
	f.require(fenced, "the read was not refused by the fence")
}

func TestFirstOpThatFailsNamesTheRefusal(t *testing.T) {
	f := parallel(t, acct+"ALTER TABLE acct ADD CHECK (bal >= 0); UPDATE acct SET bal = 100; CREATE TABLE payment (id bigint PRIMARY KEY)")
	payment := []record.Op{f.op(record.Insert, "payment", 1), f.op(record.Add, "acct", 1, -80), f.op(record.Add, "acct", 2, 80)}
	f.ok(f.execute(payment...).Err)
	f.fails(f.execute(payment...).Err, record.ErrExists)
	f.fails(f.execute(f.op(record.Add, "acct", 0, 1), payment[1]).Err, record.ErrNotFound)
	f.fails(f.execute(payment[1], payment[0]).Err, side.ErrInvalid)
	f.want("SELECT string_agg(bal::text, ' ' ORDER BY id) FROM acct WHERE id < 3", "20 180")
}

func TestWriteThatATriggerSkipsSucceedsOnlyIfTheRowIsAsAsked(t *testing.T) {
	f := parallel(t, acct+`CREATE TRIGGER same BEFORE UPDATE ON acct FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER skip BEFORE INSERT OR UPDATE ON acct FOR EACH ROW WHEN (new.bal = 13) EXECUTE FUNCTION skip()`)
	for _, op := range []record.Op{f.op(record.Update, "acct", 1, 0), f.op(record.Add, "acct", 1, 0), f.op(record.Put, "acct", 1, 0, "x")} {
		outcome := f.execute(f.op(record.Add, "acct", 2, 1), op)
		f.ok(outcome.Err)
		f.require(slices.Equal(outcome.Rows[1], row(1, 0, "x")), "op %d returned %q", op.Kind, outcome.Rows[1])
	}
	for _, op := range []record.Op{
		f.op(record.Update, "acct", 1, 13), f.op(record.Add, "acct", 1, 13), f.op(record.Put, "acct", 1, 13, "x"),
		f.op(record.Put, "acct", 0, 13, "x"), f.op(record.Insert, "acct", 0, 13, "x"),
	} {
		f.fails(f.execute(f.op(record.Add, "acct", 2, 1), op).Err, side.ErrInvalid)
	}
	f.fails(f.execute(f.op(record.Update, "acct", 0, 0)).Err, record.ErrNotFound)
	f.fails(f.execute(f.op(record.Insert, "acct", 1, 0, "x")).Err, record.ErrExists)
	f.want("SELECT sum(bal) FROM acct", "3")
}

func TestRefusalSaysTrulyWhetherItWillPass(t *testing.T) {
	f := parallel(t, acct+"CREATE TABLE ruled (id bigint PRIMARY KEY, n bigint); CREATE RULE r AS ON UPDATE TO ruled DO ALSO NOTIFY ruled")
	f.fails(f.execute(f.op(record.Insert, "ruled", 1, 1)).Err, side.ErrInvalid)
	for _, change := range []string{"RENAME note TO memo", "DROP memo", "ALTER bal TYPE numeric"} {
		f.ok(f.execute(f.op(record.Get, "acct", 1)).Err)
		f.exec("ALTER TABLE acct " + change)
		f.fails(f.execute(f.op(record.Get, "acct", 1)).Err, side.ErrUnavailable)
		f.fails(f.execute(f.op(record.Add, "acct", 1, 1)).Err, side.ErrUnavailable)
		f.replan()
	}
}

func TestResentInsertMeetsItsKeyBeforeAnyTrigger(t *testing.T) {
	f := parallel(t, acct+`UPDATE acct SET bal = 100; CREATE TABLE payment (id bigint PRIMARY KEY, amount bigint);
		CREATE FUNCTION funds() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			IF (SELECT bal FROM public.acct WHERE id = 1) < new.amount THEN RAISE 'no funds'; END IF; RETURN new; END$$;
		CREATE TRIGGER funds BEFORE INSERT ON payment FOR EACH ROW EXECUTE FUNCTION funds()`)
	pay := func(id int) error {
		return f.execute(f.op(record.Insert, "payment", id, 70), f.op(record.Add, "acct", 1, -70)).Err
	}
	f.ok(pay(1))
	f.fails(pay(1), record.ErrExists)
	f.fails(pay(2), side.ErrInvalid)
}

func TestDeleteThatATriggerSkipsReturnsTheRowThatStays(t *testing.T) {
	f := parallel(t, acct+`
		CREATE FUNCTION soften() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE public.acct SET note = 'gone' WHERE id = old.id; RETURN NULL; END$$;
		CREATE TRIGGER soften BEFORE DELETE ON acct FOR EACH ROW WHEN (old.id = 1) EXECUTE FUNCTION soften()`)
	outcome := f.execute(f.op(record.Delete, "acct", 1), f.op(record.Delete, "acct", 2), f.op(record.Delete, "acct", 0))
	f.ok(outcome.Err)
	f.require(slices.Equal(outcome.Rows[0], row(1, 0, "gone")) && outcome.Rows[1] == nil && outcome.Rows[2] == nil, "the rows are %q", outcome.Rows)
	f.ok(f.execute(f.op(record.Delete, "acct", 1)).Err) // the trigger writes the same values again
}

func TestSoftDeleteThatFindsNothingToDoIsRefused(t *testing.T) {
	for _, soft := range []string{
		`CREATE FUNCTION soften() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE public.acct SET note = 'gone' WHERE id = old.id AND note IS DISTINCT FROM 'gone'; RETURN NULL; END$$;
		CREATE TRIGGER soften BEFORE DELETE ON acct FOR EACH ROW EXECUTE FUNCTION soften()`,
		"CREATE RULE soften AS ON DELETE TO acct DO INSTEAD UPDATE acct SET note = 'gone' WHERE id = old.id AND note IS DISTINCT FROM 'gone'",
	} {
		t.Run(strings.Fields(soft)[1], func(t *testing.T) {
			t.Parallel()
			f := prepared(t, ownDatabase(t), acct+soft)
			f.admin("ALTER ROLE " + pgtest.Migrator + " BYPASSRLS; ALTER TABLE acct ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON acct USING (true)")
			release, pay := f.op(record.Delete, "acct", 1), f.op(record.Insert, "acct", 2000, 5, "paid")
			f.ok(f.execute(release, pay).Err)
			f.fails(f.execute(release, pay).Err, side.ErrInvalid) // The gateway then finds the id: see TestResendHearsThatItsIDExistsWhereverThatComes.
			f.fails(f.execute(release, f.op(record.Insert, "acct", 2001, 5, "again")).Err, side.ErrInvalid)
		})
	}
}

func TestDeleteThatATriggerOnlySkipsIsRefused(t *testing.T) {
	f := parallel(t, acct+`
		CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$;
		CREATE TRIGGER hold BEFORE DELETE ON acct FOR EACH ROW EXECUTE FUNCTION hold()`)
	f.fails(f.execute(f.op(record.Delete, "acct", 1)).Err, side.ErrInvalid)
	f.fails(f.execute(f.op(record.Add, "acct", 1, 5), f.op(record.Delete, "acct", 1)).Err, side.ErrInvalid)
	f.ok(f.execute(f.op(record.Delete, "acct", 0)).Err)
	f.want("SELECT bal FROM acct WHERE id = 1", "0")
}

func TestWriteThatAPolicyPassesOverIsRefused(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct+`
		ALTER TABLE acct ENABLE ROW LEVEL SECURITY; CREATE POLICY see ON acct FOR SELECT USING (id <> 4);
		CREATE POLICY change ON acct FOR UPDATE USING (id <> 2); CREATE POLICY remove ON acct FOR DELETE USING (id <> 2)`)
	f.admin("ALTER ROLE " + pgtest.Migrator + " BYPASSRLS; ALTER TABLE acct FORCE ROW LEVEL SECURITY")
	for _, op := range []record.Op{f.op(record.Delete, "acct", 2), f.op(record.Update, "acct", 2, 5, "new")} {
		err := f.execute(f.op(record.Delete, "acct", 3), op).Err
		f.require(errors.Is(err, side.ErrInvalid), "op %d gives the error %v", op.Kind, err)
	}
	f.want("SELECT count(*) FROM acct WHERE id <= 3", "3")
	err := f.execute(f.op(record.Update, "acct", 4, 5, "new")).Err
	f.require(errors.Is(err, record.ErrNotFound), "an update of a hidden row gives the error %v", err)
}

// The trigger stands for a rival, whose row comes just after each of the first deletes has found none.
func TestDeleteThatARivalsInsertFollowsIsTriedAgain(t *testing.T) {
	f := parallel(t, acct+`CREATE SEQUENCE tries;
		CREATE FUNCTION come() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			IF nextval('public.tries') <= 3 THEN INSERT INTO public.acct VALUES (0, 0, 'rival'); END IF; RETURN NULL; END$$;
		CREATE TRIGGER come AFTER DELETE ON acct EXECUTE FUNCTION come()`)
	outcome := f.execute(f.op(record.Delete, "acct", 0))
	f.ok(outcome.Err)
	f.require(outcome.Rows[0] == nil, "the delete gives the row %q", outcome.Rows[0])
}

// The triggers stand for a rival, whose row comes just before each of the first inserts and goes just after.
func TestInsertWhoseRivalComesAndGoesIsTriedAgain(t *testing.T) {
	f := parallel(t, acct+`CREATE SEQUENCE tries;
		CREATE FUNCTION come() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			IF nextval('public.tries') <= 3 THEN INSERT INTO public.acct VALUES (0, 0, 'rival'); END IF; RETURN NULL; END$$;
		CREATE FUNCTION go() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM public.acct WHERE note = 'rival'; RETURN NULL; END$$;
		CREATE TRIGGER come BEFORE INSERT ON acct WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION come();
		CREATE TRIGGER go AFTER INSERT ON acct WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION go()`)
	f.ok(f.execute(f.op(record.Insert, "acct", 0, 5, "mine")).Err)
	f.want("SELECT note || currval FROM acct, (SELECT last_value AS currval FROM tries) AS t WHERE id = 0", "mine4")
}
