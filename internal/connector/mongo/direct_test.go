package mongo

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestURLOfOneMemberFollowsThePrimary(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 2, CacheGiB: 0.25})
	f := newFixture(t, c).copying().copied()
	first, err := c.Sets[0].Primary(f.ctx)
	f.ok(err)
	f.config.URL = f.database.URLThrough(mongotest.Migrator, first) + "?directConnection=true"
	f.side = f.open()
	f.okay(first.Run(f.ctx, doc("replSetStepDown", 300, "secondaryCatchUpPeriodSecs", 30)))
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	f.ok(persist(ctx, func() error { return f.side.Rehearse(ctx) }))
	f.ok(f.apply(f.put(account(1, 1, "after the election"))))
	f.wantRows(account(1, 1, "after the election"))
}
