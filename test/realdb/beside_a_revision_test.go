package realdb

import (
	"sync"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// mustBeside runs a command, and revise once the command has had time to begin. One that begins later has to succeed too.
func (m *migration) mustBeside(revise func(), command ...string) {
	m.Helper()
	var running sync.WaitGroup
	running.Go(func() {
		if output, code := m.cli.Run(command...); code != 0 {
			m.Errorf("%s exits %d:\n%s", command, code, output)
		}
	})
	time.Sleep(time.Second)
	revise()
	running.Wait()
}

func TestCommandThatWaitsForARevisionOfThePlanGoesOnWithTheNewOne(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"recopy", "acct"}, {"waive", "once"}, {"leave", "coupon"}} {
		t.Run(command[0], func(t *testing.T) {
			m := migrate(t, setup{schema: acct + "UPDATE acct SET bal = id; CREATE UNIQUE INDEX once ON acct (bal)"})
			m.cutover()
			m.sql("CREATE TABLE coupon (id int PRIMARY KEY); INSERT INTO coupon VALUES (1)")
			// The revision that takes in this table tries for its lock, and then watches who has it.
			writer := m.pg.Connect(t, pgtest.App)
			m.did(writer.Exec(t.Context(), "BEGIN; CREATE TABLE fee (id int PRIMARY KEY); COMMIT AND CHAIN; LOCK fee IN ROW EXCLUSIVE MODE"))
			m.awaitTrue(watchingALock)
			m.mustBeside(func() { m.did(writer.Exec(t.Context(), "COMMIT")) }, command...)
			m.insert("fee", bson.M{"_id": 1})
			m.awaitTrue("count(*) = 1 FROM fee")
		})
	}
}

func TestVerifyOutlastsARevisionOfThePlan(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.killWorkers() // it waits for them
	m.mustBeside(func() {
		m.followed(func() { m.sql("ALTER TABLE acct ADD tag text") })
		m.startWorkers()
	}, "verify")
}
