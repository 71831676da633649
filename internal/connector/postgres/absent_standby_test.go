package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestRehearsalNamesTheAbsentStandbyThatHoldsTheLogBack(t *testing.T) {
	f, standby, log, _ := withFailoverSlot(t)
	f.cutOver()
	f.ok(f.side.Rehearse(f.ctx))
	standby.server.Kill()
	f.await("SELECT NOT active FROM pg_replication_slots WHERE slot_name = 'standby'")
	advice := strings.Split(fmt.Sprint(f.side.Rehearse(f.ctx)), "`")
	f.require(len(advice) == 5, "the rehearsal says %s", advice)
	f.admin(advice[1])
	f.admin(advice[3])
	f.eventually(func() bool { return f.side.Rehearse(f.ctx) == nil })
	f.drain(log, f.move(side.Sealed))
}
