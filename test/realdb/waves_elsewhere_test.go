package realdb

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestTheRouteOfATableOutlastsWavesToOtherTargets(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE rates (id int PRIMARY KEY)"})
	m.moveWave("customers", appUsers)
	m.targetURL = m.mongo.Database(t).MigratorURL
	m.moveWave("acct", appUsers)
	for _, url := range []string{m.targetURL, m.mongo.Database(t).MigratorURL} {
		m.targetURL = url
		m.cli.Must("start", "-f", m.waveFile("rates", appUsers))
		clitest.Eventually(t, "the route", func() bool { return m.route(-1).Live == "source" })
		for _, table := range []string{"customers", "acct"} {
			if reply := m.ask(http.MethodGet, "/v1/route?table="+table, ""); !strings.Contains(reply, `"live":"target"`) {
				t.Errorf("the route of %s is %s", table, reply)
			}
		}
		m.cli.Must("abort")
	}
}
