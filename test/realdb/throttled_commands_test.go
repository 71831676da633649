package realdb

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// heavyAcct has 5 MB, which is more than a throttle lets through at once.
const heavyAcct = `
	CREATE TABLE acct (id bigint PRIMARY KEY, note text);
	INSERT INTO acct SELECT g, repeat('x', 1000) FROM generate_series(1, 5000) g;`

// underHold holds all reading, and starts a command. Release lifts the hold, and wants the command to have succeeded.
func (m *migration) underHold(command ...string) (ended <-chan struct{}, release func()) {
	m.cli.Must("throttle", "--hold", "1h")
	m.cli.Barrier()
	done, said, code := make(chan struct{}), "", 0
	go func() {
		defer close(done)
		said, code = m.cli.Run(command...)
	}()
	return done, func() {
		m.cli.Must("throttle", "--hold", "0")
		if <-done; code != 0 {
			m.Fatalf("%s: exit %d\n%s", command, code, said)
		}
	}
}

// The hold stands for a table that takes days to read.
func TestRollbackGoesAheadOfAFullVerify(t *testing.T) {
	m := migrate(t, setup{schema: heavyAcct})
	m.cutover()
	m.settle()
	_, release := m.underHold("verify", "--full")
	clitest.Eventually(t, "the sweep", func() bool { return m.cli.Status().Sweep.Fraction < 1 })
	var verdict error
	if said, code := m.cli.Run("rollback", "--accept-unchecked"); code != 0 {
		verdict = errors.New(said)
	}
	release()
	knownbug.Expect(t, "a sweep blocks every rollback", "the sweep is not finished", verdict)
}

// Nothing shows that the command waits, so it gets several times as long as a like table has needed with no hold.
func TestLeaveEndsUnderAHold(t *testing.T) {
	m := migrate(t, setup{file: "max_slowdown: off", schema: heavyAcct + `
		CREATE TABLE twin (LIKE acct INCLUDING ALL);
		INSERT INTO twin TABLE acct;
		CREATE TABLE other (id bigint PRIMARY KEY);`})
	began := time.Now()
	m.cli.Must("leave", "twin")
	usual := time.Since(began)
	m.settle()
	ended, release := m.underHold("leave", "acct")
	var verdict error
	select {
	case <-ended:
	case <-time.After(10*time.Second + 3*usual):
		verdict = fmt.Errorf("leave, which needs %v, ended only when the hold was lifted", usual)
		release()
	}
	knownbug.Expect(t, "leave waits for a hold, and does not say so", "when the hold was lifted", verdict)
}
