package mongo

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestSetWhoseTermHasGoneBackIsReachedAgain(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	f, member := newFixture(t, c), c.Sets[0].Members[0]
	member.Kill() // Its next election raises the term.
	f.ok(member.Start(f.ctx))
	f.ok(f.within(time.Minute, f.side.Ping))
	f.ok(c.Sets[0].Reinitiate(f.ctx))
	f.ok(f.within(time.Minute, f.open().Ping))
	f.ok(f.within(5*time.Second, f.side.Ping))
	f.live().pay()
}
