package postgres_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestFirstRequestAfterAPromotionDoesNotReachTheOldPrimary(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	heir := f.server.NewStandby(t, "standby")
	f.config.ServeOnly = true
	f.listFirst(heir.Port)
	gateways := make([]fixture, 6) // their looks fall at different moments
	for i := range gateways {
		gateways[i] = *f
		gateways[i].side = f.open()
		f.ok(gateways[i].note("before"))
	}
	f.ok(heir.Promote(f.ctx))
	for _, g := range gateways {
		err := g.note("after")
		f.require(inDoubt(err) && side.Refused(err), "the write gave %v", err)
	}
	f.want(firstNote, "before")
}

func TestGatewayThatLosesAStandbyNeedsWordFromTheControlNodes(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby, told := f.server.NewStandby(t, "standby"), new(witness.Witnesses)
	told.Hear(nil)
	f.config.ServeOnly, f.config.Reigns = true, told
	f.listFirst(standby.Port)
	f.eventually(func() bool { return f.note("before") == nil })

	standby.Stop()
	err := f.note("cut off")
	f.require(inDoubt(err) && side.Refused(err), "the write gave %v", err)
	f.require(inDoubt(f.execute(f.op(record.Get, "acct", 1)).Err), "a read was served")
	f.want(firstNote, "before")

	f.eventually(func() bool { told.Hear(nil); return f.note("told") == nil })
	f.eventually(func() bool { err = f.note("told long ago"); return inDoubt(err) })
	knownbug.Expect(t, "a healthy primary is not served without both a standby and the control nodes", "no control node says", err)
	f.ok(standby.Start(f.ctx))
	f.eventually(func() bool { return f.note("every host answers") == nil })
}

func TestFirstRequestAfterAnAddressHasMovedDoesNotReachTheOldPrimary(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	heir := f.server.NewStandby(t, "standby")
	f.ok(heir.Promote(f.ctx))
	var behind atomic.Pointer[pgtest.Server]
	f.config.URL = strings.Replace(f.config.URL, fmt.Sprint(":", f.server.Port), fmt.Sprint(":", f.alias(&behind)), 1)
	f.config.ServeOnly = true
	var verdict error
	for try := 0; try < 10 && verdict == nil; try++ { // a look at the address may fall between the two writes
		behind.Store(f.server)
		f.side = f.open()
		f.ok(f.note("before"))
		if behind.Store(heir); f.note("after") == nil && f.text(firstNote) == "after" {
			verdict = errors.New("the old primary took the write")
		}
	}
	knownbug.Expect(t, "open connections outlast a move of their address", "took the write", verdict)
}
