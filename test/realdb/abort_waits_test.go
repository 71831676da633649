package realdb

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestAbortFreesTheSourceWhileItWaitsForTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.killTarget()
	ended := make(chan struct{})
	go func() { m.cli.Run("abort"); close(ended) }()
	m.awaitTrue("NOT EXISTS (SELECT FROM pg_replication_slots)")
	m.awaitReply(fromSource, getAccount)
	if phase := m.cli.Status().Phase; phase != api.Aborting {
		t.Errorf("with the target down, the phase is %s", phase)
	}
	m.restartMongo(m.mongo.Sets[0])
	<-ended
	clitest.Eventually(t, "the end", func() bool { return m.cli.Status().Phase == api.Aborted })
	m.wantAbortedCopyClosed(m.app)
}
