package gateway

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestWritesAreRefusedWhileTheCutIsOlderThanMaxUnspooled(t *testing.T) {
	t.Parallel()
	const limit = time.Hour
	r := newRig(t)
	r.migrate()
	r.do(client.Put("accounts", client.Values{"balance": 0}, 1))
	r.freeze()
	r.decide(true)
	r.control.change(func() {
		r.control.plan.File.Target.MaxUnspooled, r.control.plan.Revision = limit, 2
		r.control.route.Live, r.control.route.Attempt, r.control.route.PlanRevision = side.Target, r.attempt, 2
	})
	r.awaitRoute()
	spool := func(stream int, appends uint64, age time.Duration) {
		head := side.SpoolHead{Appends: appends, Horizon: side.StampAt(time.Now().Add(-age))}
		_, err := r.sides.Source.As.Spooler.AppendSpool(t.Context(), side.SpoolAppend{Epoch: r.attempt, Stream: stream, Streams: 2, To: head})
		r.must(err)
	}
	takesWrites := func() bool {
		status, _ := r.http("POST", "/v1/txn", `{"ops": [{"op": "put", "table": "accounts", "key": [1], "values": {"balance": 0}}]}`)
		return status == 200
	}
	r.do(deposit(1))
	spool(0, 1, 0)
	spool(1, 1, 2*limit)
	r.eventually("a refusal", func() bool { return !takesWrites() })
	r.do(client.Get("accounts", 1))
	spool(1, 2, limit/2)
	r.eventually("a write", takesWrites)
}
