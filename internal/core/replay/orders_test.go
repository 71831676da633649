package replay_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

func TestIdleLanesStampNewOrdersAtOnceAndGoOn(t *testing.T) {
	story(t, memside.Options{}, memside.Options{Shards: 2, Lanes: 4}, func(t *testing.T, p *memtest.Pair) {
		config := p.FeedConfig()
		config.State.Jobs = []plan.Job{{Kind: plan.Copy}}
		config.Orders = replay.NewOrders(config.State)
		feed := replay.NewFeed(config)
		go func() { _ = p.Run(t.Context(), feed) }()
		p.Put(1, 1)
		time.Sleep(time.Second / 2)
		wasUnsettled := config.Orders.Unsettled(p.Table.Name)
		config.Orders.Follow(&plan.State{Generation: 2})
		if !wasUnsettled || config.Orders.Unsettled(p.Table.Name) {
			t.Error("the table was not settled by the new orders")
		}
		feed.Stamp()
		synctest.Wait()
		for lane, cursor := range feed.Cursors() {
			if cursor.Generation != 2 {
				t.Errorf("lane %d is under generation %d", lane, cursor.Generation)
			}
		}
		p.Put(1, 2)
		time.Sleep(time.Second)
		wantHistory(t, p, 1, 1, 2)
	})
}
