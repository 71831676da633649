package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (m *migration) onControlNodes(do func(*local.Node) error) {
	for _, n := range m.cli.Role(node.Control) {
		m.ok(do(n))
	}
}

func (m *migration) killTarget() {
	for _, process := range m.mongo.Processes() {
		process.Kill()
	}
}

func TestSourceReopensAndItsLogIsCappedWhileTheTargetIsDown(t *testing.T) {
	m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "1"}, file: "max_retained_log: 16MiB"})
	// A freeze waits a second for a superuser's write, which keeps the switch undecided.
	holder, ended := m.pg.Connect(t, pgtest.Admin), make(chan struct{}, 1)
	m.did(holder.Exec(t.Context(), "BEGIN; UPDATE acct SET bal = 1 WHERE id = 1"))
	frozen := func() bool { return m.text("SELECT step FROM _tidemark.migration") == "(1)" }
	for tries, caught := 0, false; !caught; tries++ {
		if tries == 10 {
			t.Fatal("no cutover was seen to freeze the source")
		}
		m.cli.Ready()
		go func() { m.cli.Run("cutover"); ended <- struct{}{} }()
		clitest.Eventually(t, "the freeze", func() bool { return frozen() || len(ended) > 0 })
		m.onControlNodes((*local.Node).Pause)
		if caught = frozen(); !caught {
			m.onControlNodes((*local.Node).Resume)
			<-ended
		}
	}
	m.onControlNodes((*local.Node).Kill)
	m.did(holder.Exec(t.Context(), "ROLLBACK"))
	m.killTarget()
	m.onControlNodes((*local.Node).Start)
	m.awaitOpenOnSource("UPDATE acct SET bal = 1")

	m.asAdmin("SELECT pg_logical_emit_message(true, 'other', repeat('x', 1 << 20)) FROM generate_series(1, 40)")
	m.awaitTrue("count(*) = 0 FROM pg_replication_slots")
	for _, process := range m.mongo.Processes() {
		m.ok(process.Start(t.Context()))
	}
	clitest.Eventually(t, "the halt", func() bool { return strings.Contains(m.cli.Must("status"), "over max_retained_log") })
	<-ended
}

func TestRestoredSourceIsClosedAgainWhileTheTargetIsDown(t *testing.T) {
	m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
	putBack := m.keepPostgres()
	m.cutover()
	m.onControlNodes((*local.Node).Kill)
	m.killTarget()
	putBack()
	m.onControlNodes((*local.Node).Start)
	m.awaitSourceClosed()

	// A table that is restored by itself, past the event triggers, is the keeper's to close.
	m.asAdmin("DROP TABLE acct CASCADE")
	m.asAdmin("SET LOCAL session_replication_role = replica; SET LOCAL ROLE payments; " + acct)
	m.awaitSourceClosed()
}

func TestRestoredTargetIsClosedAgainWhileTheSourceIsDown(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.pg.Stop()
	putBack()
	clitest.Eventually(t, "the target to be closed", func() bool {
		failure, _ := errors.AsType[mongo.ServerError](m.app.Collection("acct").FindOne(t.Context(), bson.M{}).Err())
		return failure != nil && failure.HasErrorCode(13)
	})
	m.wantTargetClosed(m.app)
}
