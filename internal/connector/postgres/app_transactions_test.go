package postgres_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestGatewayCommitsDurablyWhateverTheServerIsSetTo(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "synchronous_commit = local"), acct+`
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note := current_setting('synchronous_commit'); RETURN NEW; END$$;
		CREATE TRIGGER note BEFORE UPDATE ON acct FOR EACH ROW EXECUTE FUNCTION note()`)
	commitsAs := func(level string) {
		f.Helper()
		f.ok(f.execute(f.op(record.Add, "acct", 1, 1)).Err)
		f.want(firstNote, level)
	}
	reload := func(name, value string) {
		f.admin("ALTER SYSTEM SET " + name + " = " + value)
		f.admin("SELECT pg_reload_conf()")
		f.await("current_setting('" + name + "') = '" + value + "'")
	}
	f.server.NewStandby(t, "standby", "cluster_name = standby")
	reload("synchronous_standby_names", "standby")
	commitsAs("on")
	reload("synchronous_commit", "remote_apply")
	commitsAs("remote_apply")
	reload("synchronous_commit", "on")
	f.side = f.open()
	commitsAs("on")
	reload("synchronous_commit", "off")
	commitsAs("on")
	f.admin("ALTER ROLE " + pgtest.App + " SET synchronous_commit = remote_apply")
	f.side = f.open()
	commitsAs("remote_apply")
}

// Each insert waits at a gate after its trigger has read the sum.
const limitedPayments = `CREATE TABLE pay (id int PRIMARY KEY, amount int); CREATE TABLE flag (id int PRIMARY KEY);
	CREATE FUNCTION within() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$BEGIN
		IF (SELECT sum(amount) FROM pay) + NEW.amount > 100 THEN RAISE 'over the limit'; END IF;
		PERFORM pg_advisory_xact_lock_shared(7); RETURN NEW; END$$;
	CREATE TRIGGER within BEFORE INSERT ON pay FOR EACH ROW EXECUTE FUNCTION within()`

func TestGatewayRunsTriggersAsIsolatedAsTheApplicationDoes(t *testing.T) {
	f := parallel(t, limitedPayments)
	f.admin("ALTER DATABASE " + f.name + " SET default_transaction_isolation = serializable")
	f.side = f.open()
	gate := f.session(pgtest.App).do("SELECT pg_advisory_lock(7)")
	first, second := f.executeLater(f.op(record.Insert, "pay", 1, 80)), f.executeLater(f.op(record.Insert, "pay", 2, 80))
	f.awaitWaiters(2)
	gate.do("SELECT pg_advisory_unlock(7)")
	f.fails(errors.Join((<-first).Err, (<-second).Err), side.ErrInvalid)
	f.want("SELECT sum(amount) FROM pay", "80")

	// A key that had no row is still looked at again, past the transaction's snapshot.
	gate.do("SELECT pg_advisory_lock(7)")
	late := f.executeLater(f.op(record.Get, "flag", 1), f.op(record.Insert, "pay", 3, 1))
	f.awaitWaiters(1)
	gate.do("INSERT INTO flag VALUES (1)").do("SELECT pg_advisory_unlock(7)")
	outcome := <-late
	f.require(outcome.Err == nil && outcome.Rows[0] != nil, "the transaction missed a row from before its commit: %v", outcome.Err)
	f.await("SELECT count(*) = 0 FROM pg_locks JOIN pg_database d ON d.oid = database WHERE locktype = 'advisory' AND datname = current_database()")
}
