package realdb

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestSourceThatIsRestoredIntoATryWhichNoRecordNamesIsRecopied(t *testing.T) {
	m := prepareAsLastRelease(t, twoWaves)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	putBack := m.keepPostgres()
	m.cli.Must("abort")
	m.moveWave("customers", appUsers)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.awaitHistory("read the earlier migrations")
	putBack()
	clitest.Eventually(t, "a halt", func() bool { return strings.Contains(m.cli.Must("status"), "halted") })
	var verdict error
	clitest.Eventually(t, "a verdict on the recopy", func() bool {
		output, code := m.cli.Run("recopy", "--accept-loss", "source")
		if strings.Contains(output, "is in the migration") {
			verdict = errors.New(output)
		}
		return code == 0 || verdict != nil
	})
	knownbug.Expect(t, "a plan of v0.3.0 cannot end a try from before the last finish", "is in the migration", verdict)
}
