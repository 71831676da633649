package realdb

import (
	"strings"
	"sync"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func (m *migration) abortedTransactions() int64 {
	status, err := m.admin.RunCommand(m.Context(), bson.M{"serverStatus": 1}).Raw()
	m.ok(err)
	return status.Lookup("transactions", "totalAborted").AsInt64()
}

func TestPaymentsThatReadOneRowDoNotAbortEachOther(t *testing.T) {
	const payers, each = 24, 25
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.expectReply(`"results"`, gatewayOp("add", "acct", 1, `"bal": 1`))
	before := m.abortedTransactions()
	var paying sync.WaitGroup
	for payer := range payers {
		paying.Go(func() {
			for range each {
				m.expectReply(`"results"`, gatewayOp("get", "acct", 1, ""), gatewayOp("add", "acct", 2+payer, `"bal": 1`))
			}
		})
	}
	paying.Wait()
	// A few meet Tidemark's own transactions, or a group that has lost its turn.
	if count := m.abortedTransactions() - before; count > payers*each/5 {
		t.Fatalf("MongoDB aborted %d transactions for %d payments", count, payers*each)
	}
}

func TestPaymentThatWaitsForALockedRowHoldsUpNoOther(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	pay := func(id int) string {
		return m.transact(gatewayOp("get", "acct", id+1, ""), gatewayOp("add", "acct", id, `"bal": 1`))
	}
	m.expectReply(`"results"`, gatewayOp("add", "acct", 1, `"bal": 1`))
	holder, err := m.app.Client().StartSession()
	m.ok(err)
	m.ok(holder.StartTransaction())
	m.did(m.app.Collection("acct").UpdateByID(mongo.NewSessionContext(t.Context(), holder), 1, bson.M{"$inc": bson.M{"bal": 1}}))
	before, waiting := m.abortedTransactions(), make(chan string, 1)
	go func() { waiting <- pay(1) }()
	clitest.Eventually(t, "the first payment to meet the lock", func() bool { return m.abortedTransactions() > before+3 })
	other := pay(10)
	holder.EndSession(t.Context())
	// The first was still waiting if it goes through now.
	if first := <-waiting; !strings.Contains(other, `"results"`) || !strings.Contains(first, `"results"`) {
		t.Fatalf("the payment on the locked row got %s, and the other %s", first, other)
	}
}
