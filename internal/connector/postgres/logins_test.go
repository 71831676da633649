package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// leased returns sessions that work under the application's role, of a login that is then dropped.
func (f *fixture) leased(count int) (sessions []session) {
	f.Helper()
	login := f.user("lease", "IN ROLE "+pgtest.App)
	for range count {
		sessions = append(sessions, f.session(login).do("SET ROLE "+pgtest.App))
	}
	f.admin("DROP ROLE " + login)
	return sessions
}

func TestFenceHoldsForSessionsOfADroppedLogin(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.admin("GRANT pg_signal_backend TO " + pgtest.Migrator)
	sessions := f.leased(3)
	writer := sessions[0].do("BEGIN; UPDATE acct SET bal = 7 WHERE id = 1")
	reader := sessions[1].do("BEGIN; DECLARE c CURSOR FOR SELECT * FROM acct")
	f.move(side.Frozen)
	f.require(writer.try("COMMIT") != nil, "a write committed after the freeze")
	sessions[2].do("SELECT FROM acct").refused(retryable, "UPDATE acct SET bal = 8")
	reader.do("FETCH c")
	f.moveOn(side.Closed)
	f.require(reader.try("FETCH c") != nil, "a read went on after the close")
	sessions[2].refused(denied, "SELECT FROM acct")
	f.want("SELECT sum(bal) FROM acct", "0")
}

func TestDroppedLoginThatCannotBeEndedStopsAFreeze(t *testing.T) {
	f := parallel(t, acct)
	writer := f.leased(1)[0].do("BEGIN; UPDATE acct SET bal = 7 WHERE id = 1")
	_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: 1, Step: side.Frozen})
	f.require(err != nil, "the freeze passed over an open write")
	writer.do("COMMIT")
	frozen, changes := f.move(side.Frozen), f.changes(f.start)
	f.require(len(changes) == 1 && changes[0].Position.Before(frozen), "the transaction is not before the freeze")
}

func TestLoginThatIsRenamedDuringAFreezeIsStillAwaited(t *testing.T) {
	f := parallel(t, acct)
	login := f.user("clerk", "IN ROLE "+pgtest.App)
	f.session(login).do("BEGIN; UPDATE acct SET bal = 7 WHERE id = 1")
	admin, frozen := f.session(pgtest.Admin), make(chan error, 1)
	go func() {
		_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: 1, Step: side.Frozen})
		frozen <- err
	}()
	for n, first := 0, login; len(frozen) == 0; n++ {
		next := fmt.Sprint(first, "_", n)
		admin.do("ALTER ROLE " + login + " RENAME TO " + next)
		login = next
	}
	f.require(<-frozen != nil, "the freeze passed over an open write")
}
