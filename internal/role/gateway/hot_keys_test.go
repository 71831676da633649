package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
)

// turnTaker shows each of its calls to a hook.
type turnTaker struct {
	side.Store
	hook func(ctx context.Context, txns []side.Txn) []side.Outcome
}

func (turnTaker) WaitForTurn() time.Duration { return 0 }

func (s turnTaker) Execute(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	if outcomes := s.hook(ctx, txns); outcomes != nil {
		return outcomes
	}
	return s.Store.Execute(ctx, knownAttempt, txns)
}

func TestWritesOfAHotKeyShareNoCallWithOthers(t *testing.T) {
	const hot, others = 0, 50
	r := newRig(t)
	for id := range int64(others + 2) {
		r.do(client.Put("accounts", client.Values{"balance": 0}, id))
	}
	var hotCalls atomic.Int64
	release := make(chan struct{})
	url, _ := r.startGateway(plainNetwork(), func(ctx context.Context, config side.Config) (side.Side, error) {
		s, err := r.open(ctx, config)
		taker := turnTaker{s.Store, func(ctx context.Context, txns []side.Txn) []side.Outcome {
			hasID := func(id int64) func(side.Txn) bool {
				return func(txn side.Txn) bool { return txn[0].Table.RowOfKey(txn[0].Key).At(0).Int() == id }
			}
			if slices.ContainsFunc(txns, hasID(hot)) && txns[0].Writes() {
				if hotCalls.Add(1) > hotMeetings+1 && side.MayDefer(ctx) {
					t.Error("a write of the hot key went with those of other keys")
				}
				<-release
			}
			return nil
		}}
		s.Store, s.As.TurnTaker, s.As.Classed = taker, taker, nil
		return s, err
	})
	r.client = r.dial(client.Config{Gateways: []string{url}})
	var paying sync.WaitGroup
	for n := range int64(hotMeetings + 1) {
		paying.Go(func() { r.do(deposit(hot)) })
		r.eventually("a call that meets those before", func() bool { return hotCalls.Load() > n })
	}
	for id := range int64(others) {
		paying.Go(func() { r.do(client.Get("accounts", hot), deposit(1+id)) })
		paying.Go(func() { r.do(deposit(hot)) })
	}
	r.eventually("a call in turn", func() bool { return hotCalls.Load() > hotMeetings+1 })
	r.do(client.Put("accounts", client.Values{"balance": 0}, others+2)) // It does not wait for those.
	close(release)
	paying.Wait()
	if got := r.do(client.Get("accounts", hot)).Rows[0].Int("balance"); got != others+hotMeetings+1 {
		t.Errorf("the hot row has %d", got)
	}
}
