package realdb

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A refusal of the pause would be right too.
func TestPauseStopsNoWriteUnderMaxUnspooled(t *testing.T) {
	const limit = 10 * time.Second
	m := prepare(t, setup{schema: acct})
	m.cli.Start(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, app_users: [%s], max_unspooled: %v}\n",
		m.sourceURL, pgtest.App, m.targetURL, mongotest.AppUser, limit))
	m.cutover()
	m.settle()
	credit := gatewayOp("add", "acct", 1, `"bal": 1`)
	m.expectReply(`"bal":1`, credit)
	var verdict error
	if said, code := m.cli.Run("pause"); code != 0 {
		t.Log(said)
	} else {
		for end := time.Now().Add(2 * limit); verdict == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if reply := m.transact(credit); strings.Contains(reply, `"error"`) {
				verdict = errors.New(reply)
			}
		}
	}
	knownbug.Expect(t, "a pause stops the gateways' writes under max_unspooled", "max_unspooled", verdict)
}
