package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestRehearsalNamesTheAbsentStandbyThatHoldsTheLogBack(t *testing.T) {
	f, standby, log, _ := withFailoverSlot(t)
	f.cutOver()
	f.ok(f.side.Rehearse(f.ctx))
	standby.server.Kill()
	f.await("SELECT NOT active FROM pg_replication_slots WHERE slot_name = 'standby'")
	refusal := f.side.Rehearse(f.ctx)
	knownbug.Expect(t, "a rollback waits for a standby in synchronized_standby_slots", "holds its log back", refusal)
	advice := strings.Split(fmt.Sprint(refusal), "`")
	f.require(len(advice) == 5, "the rehearsal says %s", advice)
	f.admin(advice[1])
	f.admin(advice[3])
	f.eventually(func() bool { return f.side.Rehearse(f.ctx) == nil })
	f.drain(log, f.move(side.Sealed))
}
