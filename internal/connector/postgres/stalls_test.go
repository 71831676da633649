package postgres_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/silence"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// deafen opens the side through a proxy. The first few connections that send the marker get skip more replies, and then none.
func (f *fixture) deafen(marker string, connections int64, skip int) {
	var deafened atomic.Int64
	f.config.URL = lossy.Through(f, f.url(pgtest.Migrator), lossy.Rule{
		Marker: marker, Lost: func() { <-f.ctx.Done() },
		Skip: func() int {
			if deafened.Add(1) > connections {
				return -1
			}
			return skip
		},
	})
	f.side = f.open()
}

func TestCallOnASilentConnectionFailsAndTheNextWorks(t *testing.T) {
	f := parallel(t, acct)
	f.deafen(`"acct" AS t`, 1, 0)
	_, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("acct"), MaxBytes: 1 << 20})
	f.fails(err, silence.ErrSilent)
	f.require(side.Classify(err) == side.Passing && len(f.scan("acct")) == 1000, "the scan did not recover from %v", err)
}

func TestLogOnASilentConnectionFailsAndOpensAgain(t *testing.T) {
	f := parallel(t, acct)
	f.deafen("START_REPLICATION", 1, 2)
	f.fails(f.logFailure(), silence.ErrSilent)
	f.exec("DELETE FROM acct WHERE id = 1")
	f.require(len(f.changes(f.start)) == 1, "the change was lost")
}

func TestLongWaitForALockIsNotTakenForSilence(t *testing.T) {
	f := parallel(t, acct)
	holder := f.session(pgtest.App).do("BEGIN; LOCK acct")
	time.AfterFunc(5*time.Second, func() { _ = holder.try("COMMIT") })
	f.require(len(f.scan("acct")) == 1000, "the scan is short")
}

func TestLogThatNobodyReadsDoesNotHoldUpAShutdown(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.openLog(f.start)
	f.exec("INSERT INTO acct SELECT g, 0, repeat('x', 1500) FROM generate_series(2000, 40000) g")
	f.await("SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData'")
	stopped := make(chan struct{})
	go func() { f.server.Stop(); close(stopped) }()
	select {
	case <-stopped:
	case <-time.After(15 * time.Second):
		t.Fatal("the server is still waiting for its log to be read")
	}
}

// To the server, a gateway that never hears a reply is one that has been paused.
func TestPausedGatewayHoldsARowOnlyOnce(t *testing.T) {
	f := parallel(t, acct)
	const sessions = 8
	f.deafen(`"acct" AS t SET`, sessions, 0)
	put, txns := f.put("acct", 1, 5, "y"), make([]side.Txn, sessions)
	for i := range txns {
		txns[i] = side.Txn{{Kind: record.Update, Table: put.Table, Key: put.Key, Row: put.Row}}
	}
	go f.side.Execute(f.ctx, 0, txns)
	const holders = `SELECT coalesce(max(backend_xid::text), '') FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'`
	watcher, held := f.session(pgtest.Admin), map[string]bool{}
	for started := time.Now(); len(held) == 0 || time.Since(started) < 2*time.Second; time.Sleep(10 * time.Millisecond) {
		var holder string
		if f.ok(watcher.conn.QueryRow(f.ctx, holders).Scan(&holder)); holder != "" && !held[holder] {
			held[holder], started = true, time.Now()
		}
	}
	f.session(pgtest.App).do("SELECT FROM acct WHERE id = 1 FOR UPDATE NOWAIT")
	f.require(len(held) < sessions/2, "%d of the gateway's sessions held the row in turn", len(held))
}

func TestGatewayOutwaitsTheApplicationsLock(t *testing.T) {
	f := parallel(t, acct)
	holder, put := f.session(pgtest.App).do("BEGIN; UPDATE acct SET bal = 1 WHERE id = 1"), f.put("acct", 1, 5, "y")
	time.AfterFunc(1500*time.Millisecond, func() { _ = holder.try("COMMIT") })
	f.ok(f.side.Execute(f.ctx, 0, []side.Txn{{{Kind: record.Update, Table: put.Table, Key: put.Key, Row: put.Row}}})[0].Err)
	f.want("SELECT bal FROM acct WHERE id = 1", "5")
}

func TestOnlyAbandonedSessionsOfTidemarksThatBlockOthersAreEnded(t *testing.T) {
	f := parallel(t, acct+pay)
	const ours = "SET application_name = tidemark; BEGIN; "
	blocking, harmless := f.session(pgtest.Migrator).do(ours+"SELECT FROM acct"), f.session(pgtest.Migrator).do(ours+"SELECT 1")
	application := f.session(pgtest.App).do(ours + "SELECT FROM pay")
	waiter, altered := f.session(pgtest.App), make(chan error, 1)
	go func() { _ = f.run(f.ctx, pgtest.App, "ALTER TABLE pay ADD extra int") }()
	go func() { altered <- waiter.try("ALTER TABLE acct ADD extra int") }()
	f.ok(state.Poll(f.ctx, 100*time.Millisecond, func() (bool, error) { return len(altered) > 0, f.side.EndAbandoned(f.ctx) }))
	f.require(<-altered == nil && blocking.try("COMMIT") != nil, "the session that held the lock was not ended")
	harmless.do("COMMIT")
	application.do("COMMIT")
}

func (f *fixture) halts(err error, table, words string, recopy bool) {
	f.Helper()
	halt, ok := errors.AsType[*side.MigrationError](err)
	f.require(ok && halt.Table == table && strings.Contains(halt.Error(), words) && halt.Recopy == recopy, "got error %v (%+v)", err, halt)
}

func (f *fixture) logFailure() error {
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: f.start})
	f.ok(err)
	defer log.Close()
	for err == nil {
		_, err = log.Next(f.ctx)
	}
	return err
}

func TestRowTooLargeToSendHaltsTheLogAndTheCopyByName(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct+"CREATE TABLE doc (id int PRIMARY KEY, j jsonb)")
	f.exec("INSERT INTO doc VALUES (1, '1'); UPDATE acct SET bal = 1 WHERE id = 1")
	f.exec("INSERT INTO doc VALUES (3, '1'); INSERT INTO doc SELECT 2, jsonb_agg(1e131000) FROM generate_series(1, 10000)")
	scanned := make(chan error, 1)
	go func() {
		_, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("doc"), MaxBytes: 1 << 20})
		scanned <- err
	}()
	f.halts(f.logFailure(), "doc", "1 GB", true)
	f.halts(<-scanned, "doc", "cannot be read", false)
	f.exec("DELETE FROM doc WHERE id = 2")
	f.ok(f.side.RenewLog(f.ctx, 0))
	head := f.head()
	f.exec("DELETE FROM doc")
	f.require(len(f.changes(head)) == 2, "the log does not go on")
}

func TestDroppedPublicationHaltsTheLogByName(t *testing.T) {
	t.Parallel()
	f := prepared(t, oldestDatabase(t), acct)
	f.exec("DELETE FROM acct WHERE id = 1")
	f.admin("DROP PUBLICATION tidemark")
	f.exec("DELETE FROM acct WHERE id = 2")
	f.halts(f.logFailure(), "", "publication", true)
	f.ok(f.side.RenewLog(f.ctx, 0))
	head := f.head()
	f.exec("DELETE FROM acct WHERE id = 3")
	f.require(len(f.changes(head)) == 1, "the log does not go on")
}

func TestStatementThatReplayCanNeverRunHaltsItsTable(t *testing.T) {
	f := parallel(t, acct+`CREATE SCHEMA lib; CREATE FUNCTION lib.twice(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN 2 * $1;
		CREATE FUNCTION double(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice($1); END';
		CREATE TABLE t (id int PRIMARY KEY, n int GENERATED ALWAYS AS (double(id)) STORED)`)
	f.cutOver()
	changes := []side.Change{f.put("acct", 1, 1, "x"), f.put("t", 1, 2), f.put("acct", 2, 1, "x")}
	err := f.apply(changes...)
	f.halts(err, "t", "twice", false)
	f.require(strings.Contains(fmt.Sprint(err), "ALTER FUNCTION"), "got error %v", err)
	f.exec("ALTER FUNCTION double SET search_path = lib")
	f.ok(f.apply(changes...))

	f.admin("REVOKE ALL ON acct FROM payments, tidemark")
	f.halts(f.apply(changes...), "acct", "grant", false)
	_, _, err = f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table("acct"), Keys: []record.Key{changes[0].Key}})
	f.halts(err, "acct", "grant", false)
}

func TestLongTransactionMakesOthersQueueBehindTheStartOnlyOnce(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	long, prepared := f.session(pgtest.App).do("BEGIN; UPDATE acct SET bal = 1 WHERE id = 1"), make(chan error, 1)
	go func() { prepared <- f.side.Prepare(f.ctx) }()
	tries := func() int { return strings.Count(f.server.Log(), "due to lock timeout") }
	f.ok(state.Poll(f.ctx, 20*time.Millisecond, func() (bool, error) { return tries() > 0, nil }))
	time.Sleep(2 * time.Second)
	f.require(tries() == 1, "the table's lock was waited for %d times", tries())
	long.do("COMMIT")
	f.ok(<-prepared)
}
