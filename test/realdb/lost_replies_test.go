package realdb

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/lossy"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// losses loses one of the next few replies after some of the marked requests. It
// cuts the connection up to a switch's length later, so that the loss and its
// discovery fall in every pair of steps.
type losses struct{ source, target atomic.Int64 }

func losing(marker string, count *atomic.Int64) lossy.Rule {
	return lossy.Rule{
		Marker: marker,
		Skip:   func() int { return rand.N(12) - 7 },
		Lost:   func() { count.Add(1); time.Sleep(rand.N(300 * time.Millisecond)) },
	}
}

// switchAmid goes there and back a few times, each time once the live side has lost replies.
func (m *migration) switchAmid(l *losses) {
	for range 3 {
		for i, count := range []*atomic.Int64{&l.source, &l.target} {
			before := count.Load()
			clitest.Eventually(m, "replies to be lost", func() bool { return count.Load() > before+10 })
			m.switchOver([]string{"cutover", "rollback"}[i])
		}
	}
}

func TestTheExampleAppliesEachTransferOnceThoughRepliesAreLost(t *testing.T) {
	m := prepare(t, setup{busy: true, mongo: sharded})
	var l losses
	m.target.AppURL = lossy.Through(t, m.target.AppURL, losing("transfers", &l.target))
	// A prepared statement would name its table only once.
	b := m.openBank(lossy.Through(t, m.pg.URL(pgtest.App)+"&default_query_exec_mode=exec", losing("transfers", &l.source)))
	m.start()
	m.switchAmid(&l)
	b.audit()
}

// payOnce follows docs/gateway.md, and reports whether the payment's outcome was ever unknown.
func (m *migration) payOnce(id, account int) (unknown bool, err error) {
	request := fmt.Sprintf(`{"ops": [{"op": "get", "table": "pay", "key": ["lose-my-reply"]},
		{"op": "insert", "table": "pay", "key": ["%d"], "values": {}}, {"op": "add", "table": "acct", "key": [%d], "values": {"bal": 1}}]}`, id, account)
	for m.Context().Err() == nil {
		var reply struct {
			Error struct {
				Code, Applied string
				Retryable     bool
			}
		}
		text := m.ask(http.MethodPost, "/v1/txn", request)
		switch err := json.Unmarshal([]byte(text), &reply); {
		case err == nil && (reply.Error.Code == "" || reply.Error.Code == "exists" && unknown):
			return unknown, nil
		case reply.Error.Applied == "unknown":
			unknown = true
		case !reply.Error.Retryable: // such as "exists" after nothing but "applied": "no"
			return unknown, fmt.Errorf("payment %d: %s", id, text)
		}
	}
	return unknown, nil
}

func TestTheGatewayAppliesEachPaymentOnceThoughRepliesAreLost(t *testing.T) {
	const clients = 8
	m := prepare(t, setup{schema: acct + "CREATE TABLE pay (id text PRIMARY KEY)", mongo: sharded})
	var l losses
	m.sourceURL = lossy.Through(t, m.sourceURL, losing("lose-my-reply", &l.source))
	m.targetURL = lossy.Through(t, m.targetURL, losing("lose-my-reply", &l.target))
	m.start()
	m.cli.Ready()
	var unknowns, paid atomic.Int64
	var stops []func() int
	for client := range clients {
		stops = append(stops, m.repeat(func(_ context.Context, n int) error {
			unknown, err := m.payOnce(n*clients+client, 1+client)
			if unknown {
				unknowns.Add(1)
			}
			return err
		}))
	}
	m.switchAmid(&l)
	var stopping sync.WaitGroup
	for _, stop := range stops {
		stopping.Go(func() { paid.Add(int64(stop())) })
	}
	stopping.Wait()
	if t.Logf("%d payments, %d of them unknown at first", paid.Load(), unknowns.Load()); unknowns.Load() == 0 {
		t.Fatal("no commit's reply was lost")
	}
	m.wantRows("SELECT sum(bal), (SELECT count(*) FROM pay) FROM acct", fmt.Sprintf("(%d,%[1]d)", paid.Load()))
	m.cutover()
	m.wantDocuments(paid.Load(), "pay", bson.M{})
}
