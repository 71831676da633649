package realdb

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestRecordOfAnEarlierMigrationNamesTheSideThatIsLive(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.cli.Must("abort")
	m.start()
	m.cli.Ready()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	putBack()
	clitest.Eventually(t, "a halt", func() bool { return m.cli.Status().Phase == api.Halted })
	var verdict error
	if m.cli.Status().Live != side.Target {
		verdict = errors.New("the status has the closed source as live")
	}
	m.cli.Run("abort")
	m.wantSourceClosed()
	m.wantDocuments(1, "acct", bson.M{"bal": 7})
	knownbug.Expect(t, "control disks from an earlier migration name the wrong side as live", "closed source as live", verdict)
}
