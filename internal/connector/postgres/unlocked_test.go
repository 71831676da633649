package postgres_test

import (
	"errors"
	"fmt"
	"net/url"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// An update of gate waits for as long as the test holds a lock, and is not tried again meanwhile.
const legs = `CREATE TABLE leg (id int PRIMARY KEY, amount int); CREATE TABLE gate (id int PRIMARY KEY, n int); INSERT INTO gate VALUES (1, 0);
	CREATE FUNCTION await() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END';
	CREATE TRIGGER await BEFORE UPDATE ON gate FOR EACH ROW EXECUTE FUNCTION await();`

// around runs a transaction of two ops, between which a plain driver commits a statement.
func (f *fixture) around(first record.Op, sql string, last record.Op) side.Outcome {
	f.Helper()
	gate := f.session(pgtest.Admin).do("SELECT pg_advisory_lock(1)")
	later := f.executeLater(first, f.op(record.Add, "gate", 1, 1), last)
	f.awaitWaiters(1)
	f.exec(sql)
	gate.do("SELECT pg_advisory_unlock(1)")
	outcome := <-later
	f.ok(outcome.Err)
	f.want("SELECT n::text FROM gate", "1")
	return outcome
}

func TestTransactionThatWritesSeesNoHalfOfADriversPayment(t *testing.T) {
	f := parallel(t, legs)
	got := f.around(f.op(record.Get, "leg", 1), "INSERT INTO leg VALUES (1, -5), (2, 5)", f.op(record.Get, "leg", 2))
	f.require((got.Rows[0] == nil) == (got.Rows[2] == nil), "it read %q", got.Rows)
}

func TestTransactionDeletesNoHalfOfADriversPayment(t *testing.T) {
	f := parallel(t, legs)
	f.around(f.op(record.Delete, "leg", 1), "INSERT INTO leg VALUES (1, -5), (2, 5)", f.op(record.Delete, "leg", 2))
	f.want("SELECT (count(*) % 2)::text FROM leg", "0")
}

func TestTransactionDeletesAKeyAndInsertsItAgain(t *testing.T) {
	f := parallel(t, legs)
	f.ok(f.execute(f.op(record.Delete, "leg", 1), f.op(record.Insert, "leg", 1, 5), f.op(record.Delete, "leg", 2), f.op(record.Add, "gate", 1, 1)).Err)
	f.want("SELECT string_agg(id || ' ' || amount, ',') FROM leg", "1 5")
}

func TestRowThatATransactionsOwnTriggerInsertsIsNoRival(t *testing.T) {
	f := parallel(t, legs+`
		CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO leg VALUES (1, 5); RETURN NEW; EXCEPTION WHEN unique_violation THEN RETURN NEW; END';
		CREATE TRIGGER book AFTER UPDATE ON gate FOR EACH ROW EXECUTE FUNCTION book();
		CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN ASSERT current_user = '`+pgtest.App+`'; RETURN NEW; END$$;
		CREATE CONSTRAINT TRIGGER sign AFTER UPDATE ON gate INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION sign()`)
	f.admin("GRANT " + pgtest.App + " TO " + pgtest.Migrator)
	got := f.execute(f.op(record.Get, "leg", 1), f.op(record.Add, "gate", 1, 1), f.op(record.Get, "leg", 1))
	f.ok(got.Err)
	f.require(got.Rows[0] == nil && got.Rows[2] != nil, "it read %q", got.Rows)
	f.ok(f.execute(f.op(record.Delete, "leg", 1), f.op(record.Add, "gate", 1, 1)).Err)
	f.want("SELECT count(*)::text FROM leg", "1")
}

func TestSecondLookKeepsTheRoleThatTheSessionBeganWith(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), legs)
	f.admin("CREATE ROLE rotated LOGIN NOINHERIT PASSWORD 'rotated' IN ROLE " + pgtest.Migrator + "; ALTER ROLE rotated SET role " + pgtest.Migrator)
	address, err := url.Parse(f.config.URL)
	f.ok(err)
	address.User = url.UserPassword("rotated", "rotated")
	f.config.URL = address.String()
	f.side = f.open()
	f.ok(f.execute(f.op(record.Get, "leg", 1), f.op(record.Add, "gate", 1, 1)).Err)
}

// Each time that a driver commits, the next has queued for the row, so a statement that waits for it finds it gone.
func TestDeleteOfARowThatDriversKeepReplacingIsNotDropped(t *testing.T) {
	f := parallel(t, legs+"INSERT INTO leg VALUES (1, 0);")
	const replace = "SELECT pg_advisory_xact_lock(2); DO 'BEGIN DELETE FROM leg; IF FOUND THEN INSERT INTO leg VALUES (1, 1); PERFORM pg_sleep(0.02); END IF; END'"
	var drivers sync.WaitGroup
	for range 3 {
		driver := f.session(pgtest.App)
		drivers.Go(func() {
			for range 40 {
				if err := driver.try(replace); err != nil {
					t.Error(err)
				}
			}
		})
	}
	f.await("(SELECT amount = 1 FROM leg)")
	deleted := f.execute(f.op(record.Delete, "leg", 1))
	drivers.Wait()
	if !side.Refused(deleted.Err) {
		f.ok(deleted.Err)
		f.want("SELECT count(*)::text FROM leg", "0")
	}
}

// Each has run its ops before either commits.
func TestTriggersInsertsAllowNoWriteSkew(t *testing.T) {
	f := parallel(t, legs+`CREATE TABLE pay (id int PRIMARY KEY);
		CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO leg VALUES (NEW.id, 5); RETURN NEW; END';
		CREATE TRIGGER book AFTER INSERT ON pay FOR EACH ROW EXECUTE FUNCTION book();
		CREATE CONSTRAINT TRIGGER await AFTER INSERT ON pay INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION await()`)
	gate := f.session(pgtest.Admin)
	for id := 0; id < 6; id += 2 { // the keys of one pair may share a stripe
		gate.do("SELECT pg_advisory_lock(1)")
		one := f.executeLater(f.op(record.Get, "leg", id+1), f.op(record.Insert, "pay", id))
		f.awaitWaiters(1)
		other := f.executeLater(f.op(record.Get, "leg", id), f.op(record.Insert, "pay", id+1))
		f.awaitWaiters(2)
		gate.do("SELECT pg_advisory_unlock(1)")
		first, second := <-one, <-other
		f.ok(errors.Join(first.Err, second.Err))
		f.require(first.Rows[0] != nil || second.Rows[0] != nil, "each missed the other's leg")
	}
}

func TestPutOverwritesNoDriversRowThatItsTransactionReadAsAbsent(t *testing.T) {
	f := parallel(t, legs)
	got := f.around(f.op(record.Get, "leg", 1), "INSERT INTO leg VALUES (1, -5)", f.op(record.Put, "leg", 1, 7))
	f.require(got.Rows[0] != nil, "the driver's row was overwritten unread")
	f.want("SELECT amount::text FROM leg", "7")
}

func TestNoWriteTakesOverADriversRowThatItsTransactionReadAsAbsent(t *testing.T) {
	f := parallel(t, legs)
	for id, kind := range []record.OpKind{record.Update, record.Add, record.Delete} {
		write := f.op(record.Delete, "leg", id)
		if kind != record.Delete {
			write = f.op(kind, "leg", id, 7)
		}
		f.exec("UPDATE gate SET n = 0")
		got := f.around(f.op(record.Get, "leg", id), fmt.Sprintf("INSERT INTO leg VALUES (%d, -5)", id), write)
		f.require(got.Rows[0] != nil, "op %d changed a row that the transaction read as absent", kind)
	}
}

func TestTransactionThatWritesSeesNoHalfOfAPaymentThatComesAndGoes(t *testing.T) {
	f := parallel(t, legs+`CREATE TABLE exit (id int PRIMARY KEY, n int); INSERT INTO exit VALUES (1, 0);
		CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS 'BEGIN PERFORM pg_advisory_xact_lock(2); RETURN NEW; END';
		CREATE TRIGGER linger BEFORE UPDATE ON exit FOR EACH ROW EXECUTE FUNCTION linger()`)
	gate := f.session(pgtest.Admin).do("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
	later := f.executeLater(f.op(record.Get, "leg", 1), f.op(record.Add, "gate", 1, 1), f.op(record.Get, "leg", 2), f.op(record.Add, "exit", 1, 1))
	f.awaitWaiters(1)
	f.exec("INSERT INTO leg VALUES (1, -5), (2, 5)")
	gate.do("SELECT pg_advisory_unlock(1)")
	f.await("EXISTS (SELECT FROM pg_locks JOIN pg_database AS d ON d.oid = database WHERE NOT granted AND objid = 2 AND datname = current_database())")
	f.exec("DELETE FROM leg")
	gate.do("SELECT pg_advisory_unlock(2)")
	got := <-later
	f.ok(got.Err)
	f.require(got.Rows[0] == nil && got.Rows[2] == nil, "it read %q", got.Rows)
}

func TestTransactionReadsItsOwnNewRowUnderGrantsOnColumns(t *testing.T) {
	f := parallel(t, legs)
	f.admin("GRANT " + pgtest.App + " TO " + pgtest.Migrator)
	f.admin("REVOKE SELECT ON leg FROM " + pgtest.App + "; GRANT SELECT (id, amount) ON leg TO " + pgtest.App)
	got := f.execute(f.op(record.Get, "leg", 1), f.op(record.Put, "leg", 1, 5), f.op(record.Add, "leg", 1, 2), f.op(record.Get, "leg", 1))
	f.ok(got.Err)
	f.require(got.Rows[0] == nil && got.Rows[3] != nil, "it read %q", got.Rows)
	f.want("SELECT amount::text FROM leg", "7")
}
