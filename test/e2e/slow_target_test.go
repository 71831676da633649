package e2e

import (
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestEachWayThroughARollbackOnTheBuiltInPair(t *testing.T) {
	r := startFilled(t, 0, "")
	cutOver := func() {
		r.Ready()
		r.Must("cutover")
	}
	wantOnSource := func(row string) {
		t.Helper()
		if rows := r.Must("engine", "dump", "--url", r.Source, "--table", "accounts"); !strings.Contains(rows, row) {
			t.Errorf("the source lacks %s", row)
		}
	}
	cutOver()
	for flag, why := range map[string]string{"--max-pause=1s": "from 5s", "--without-router=db2": "HOST:PORT"} {
		if output, code := r.Run("rollback", flag); code != 2 || !strings.Contains(output, why) {
			t.Errorf("%s gave exit %d: %s", flag, code, output)
		}
	}
	r.Refused("cannot roll back without the target", "rollback", "--accept-loss", "target")
	shard := r.Role(node.Target)[1]
	check(t, shard.Pause())
	r.AwaitStatus("the target is live, but shard 1 does not answer (the document store at ")
	r.Refused("cannot roll back without the target", "rollback", "--max-pause", "6s", "--accept-unchecked")
	check(t, shard.Resume())
	r.AwaitStatus("the target takes reads and writes")
	r.do(client.Put("accounts", client.Values{"balance": 501}, 1))
	r.Must("rollback", "--slow-writes", "--accept-unchecked")
	wantOnSource(`{"id":1,"balance":501}`)

	cutOver()
	r.Ready()
	r.tamper(side.Source, 2, new(502))
	r.Must("engine", "tamper", "--url", r.Target, "--table", "accounts", "--key", "[3]", `--set={"balance": "much"}`)
	clitest.Eventually(t, "the drift", func() bool { return r.Status().Drift == 2 })
	r.Refused("--accept-drift", "rollback", "--accept-loss", "accounts")
	r.Refused("--accept-loss accounts", "rollback", "--accept-drift")
	if output := r.Must("rollback", "--accept-drift", "--accept-loss", "accounts"); !strings.Contains(output, "accounts  [2]") || !strings.Contains(output, "accounts  [3]") {
		t.Errorf("the rollback does not print what it accepted:\n%s", output)
	}
	wantOnSource(`{"id":3,"balance":3}`)
	if got := r.Stranded(); len(got) != 1 || !strings.HasPrefix(got[0], "put accounts [3]") || !strings.Contains(got[0], `"much"`) {
		t.Errorf("the stranded writes are %q", got)
	}
	// Once a second the document store drops the log that has been spooled. Only that may keep the transaction off the list, which then says so.
	output := r.Must("stranded")
	trimmed := regexp.MustCompile("cannot find the transactions of the refused rows.*" + side.ErrHistoryLost.Error()).MatchString(r.Logs())
	if strings.Contains(output, "refused    accounts  [3]") == trimmed || strings.Contains(output, "1 refused row were not found") != trimmed {
		t.Errorf("the log was trimmed: %t, and the refused row's transaction is listed as:\n%s", trimmed, output)
	}
	if kept := r.Must("kept"); !strings.Contains(kept, `{"id":2,"balance":2}`) {
		t.Errorf("the target's row was not kept:\n%s", kept)
	}
	r.Must("repair")
	r.Must("dismiss")
	cutOver()
	r.do(client.Put("accounts", client.Values{"balance": 504}, 4))
	r.Must("rollback", "--max-pause", "60s")
	wantOnSource(`{"id":4,"balance":504}`)
	if history := r.Must("history"); !strings.Contains(history, "with --max-pause 1m0s") {
		t.Errorf("the history lacks the waiver:\n%s", history)
	}
}
