package realdb

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTableThatHasLeftOpensThoughMongoDBIsLostAtTheDecision(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable})
	m.cutover()
	m.awaitRouteOf("jobs", "target")
	m.settle()
	defer m.leaveUntil("jobs", `"live":"source"`)()
	m.killTarget()
	clitest.Eventually(t, "PostgreSQL to serve the table", func() bool {
		conn := m.pg.Connect(m, pgtest.App)
		defer conn.Close(t.Context())
		_, err := conn.Exec(t.Context(), "UPDATE jobs SET n = 1 WHERE id = 1")
		return err == nil
	})
	m.restartMongo(m.mongo.Sets[0])
	m.cli.Ready()
	m.wantYielded("jobs")
}

// leaveUntil keeps a leave going until its table's route has one of some words, and returns how to wait for that command.
func (m *migration) leaveUntil(table string, words ...string) (wait func()) {
	var leaving sync.Mutex
	clitest.Eventually(m, "the leave", func() bool {
		if leaving.TryLock() {
			go func() { defer leaving.Unlock(); m.cli.Run("leave", table) }()
		}
		for range 200 { // The pause is shorter than the wait between two looks.
			route := m.ask(http.MethodGet, "/v1/route?table="+table, "")
			for _, word := range words {
				if strings.Contains(route, word) {
					return true
				}
			}
		}
		return false
	})
	return leaving.Lock
}
