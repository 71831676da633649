package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (m *migration) rollBackWithoutTarget() {
	m.Helper()
	m.cli.Must("rollback", "--without-target", "--accept-loss", "target")
}

func TestStatusAdvisesTheRollbackThatWorksBesideADeadShard(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 2}})
	m.cutover()
	m.mongo.Sets[1].Members[0].Kill()
	m.cli.AwaitStatus("does not answer")
	m.awaitBlocker("lag is")
	if text := m.cli.Must("status"); !strings.Contains(text, "`tidemark rollback --without-target --accept-loss target`") || strings.Contains(text, "--slow-writes") || strings.Contains(text, "--max-pause") {
		t.Errorf("the status is:\n%s", text)
	}
	m.rollBackWithoutTarget()
	m.sql("UPDATE acct SET bal = 1")
}

func TestTargetThatNoNodeCanOpenIsLeftOnceReplaysMissIsAudited(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	m.awaitTrue("bal = 7 FROM acct WHERE id = 1")
	m.killTarget()
	m.onControlNodes((*local.Node).Kill)
	m.asAdmin("INSERT INTO _tidemark.misses (root, index_files) VALUES ('acct'::regclass, '{}')")
	m.onControlNodes((*local.Node).Start)
	m.cli.AwaitStatus("`tidemark rollback --without-target --accept-loss target`")
	m.rollBackWithoutTarget()
	m.wantRows("SELECT sum(bal) FROM acct", "(7)")
}

// A live source serves only once a control node has confirmed its run, which must not wait for the target.
func TestSourceRestartsBeforeAndAfterItIsOpenedWithoutTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	m.awaitTrue("bal = 7 FROM acct WHERE id = 1")
	m.killTarget()
	restartAll := func() {
		m.onControlNodes((*local.Node).Kill)
		m.pg.Kill()
		m.ok(m.pg.Start(t.Context()))
		m.onControlNodes((*local.Node).Start)
		m.cli.AwaitStatus("open the target")
	}
	restartAll()
	m.rollBackWithoutTarget()
	m.sql("UPDATE acct SET bal = bal + 1 WHERE id = 1")
	restartAll()
	m.awaitOpenOnSource("UPDATE acct SET bal = bal + 1 WHERE id = 1")
	m.wantRows("SELECT sum(bal) FROM acct", "(9)")
}

func TestRollbackWithoutTheTargetFollowsALeave(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable})
	m.cutover()
	m.set("jobs", 1, bson.M{"n": 5})
	m.set("acct", 1, bson.M{"bal": 7})
	m.giveBack("jobs")
	m.sql("UPDATE jobs SET n = n + 1 WHERE id = 1") // The spool may still hold the write before.
	m.killTarget()
	m.rollBackWithoutTarget()
	m.wantRows("SELECT (SELECT sum(bal) FROM acct), (SELECT sum(n) FROM jobs)", "(7,6)")
	m.sql("UPDATE acct SET bal = 8 WHERE id = 1")

	m.restartMongo(m.mongo.Sets[0])
	clitest.Eventually(t, "the target to rejoin", func() bool { return m.cli.Status().Ready })
	m.cutover()
	m.wantYielded("jobs")
	m.wantDocuments(1, "acct", bson.M{"bal": 8})
	m.sql("UPDATE jobs SET n = n + 1 WHERE id = 1")
}

func TestMigrationOfAReleaseWithoutASpoolCanLeaveADeadTargetOnceUpgraded(t *testing.T) {
	t.Parallel()
	for phase, before := range map[string]func(*migration){
		"copying":     (*migration).awaitCopying,
		"ready":       func(m *migration) { m.unthrottle(); m.cli.Ready() },
		"cut over":    func(m *migration) { m.unthrottle(); m.cutover() },
		"rolled back": func(m *migration) { m.unthrottle(); m.cutover(); m.rollback() },
		"with a backlog": func(m *migration) {
			m.unthrottle()
			m.cutover()
			for _, worker := range m.cli.Role(node.Worker) {
				m.ok(worker.Kill())
			}
			m.did(m.app.Collection("acct").UpdateMany(m.Context(), bson.M{}, bson.M{"$set": bson.M{"note": "late"}}))
		},
	} {
		t.Run(phase, func(t *testing.T) {
			m := prepare(t, setup{file: "max_rate: 100kB", schema: acct + `CREATE TABLE page (id int PRIMARY KEY, body text);
				INSERT INTO page SELECT g, repeat('x', 1000) FROM generate_series(1, 5000) g`})
			m.restartAs(clitest.Release(t, "v0.6.0"), (*local.Node).Wipe)
			m.start()
			before(m)
			m.restartAs(clitest.Binary)
			m.unthrottle()
			if m.settle(); m.cli.Status().Live == "source" {
				m.cutover()
			}
			late := m.count("acct", bson.M{"note": "late"})
			m.set("acct", 1, bson.M{"bal": 7})
			m.awaitTrue("bal = 7 FROM acct WHERE id = 1")
			for _, worker := range m.cli.Role(node.Worker) {
				m.ok(worker.Kill())
			}
			m.set("acct", 2, bson.M{"bal": 9})
			m.killTarget()

			m.rollBackWithoutTarget()
			m.pg.MustExec(t, pgtest.App, "UPDATE acct SET bal = 1 WHERE id = 3")
			m.wantRows("SELECT sum(bal), count(*) FILTER (WHERE note = 'late') FROM acct", fmt.Sprintf("(8,%d)", late))
			m.restartMongo(m.mongo.Sets[0])
			clitest.Eventually(t, "the list", func() bool { return m.cli.Status().Stranded == 1 })
			m.cli.Must("stranded", "--apply")
			m.wantRows("SELECT sum(bal) FROM acct", "(17)")
			m.cli.Must("dismiss")
			for _, worker := range m.cli.Role(node.Worker) {
				m.ok(worker.Start())
			}
			m.cutover()
			m.cli.Must("verify", "--full")
		})
	}
}
