package realdb

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// failureBeside sends the gateway 50 payments and reads a second for so many accounts while a session holds a lock. It returns a refusal that another op got meanwhile.
func (m *migration) failureBeside(lock string, accounts int, other string) error {
	pay := func(i int) string { return gatewayOp("add", "acct", 1+i%accounts, `"bal": 1`) }
	m.awaitReply(`"results"`, pay(0))
	holder := m.pg.Connect(m, pgtest.App)
	m.did(holder.Exec(m.Context(), "BEGIN; "+lock))
	var callers sync.WaitGroup
	var first sync.Once
	var failure error
	send := func(op string) string { return m.ask(http.MethodPost, "/v1/txn", `{"ops": [`+op+`]}`) }
	for i := range 400 {
		callers.Go(func() { send(pay(i)) })
		callers.Go(func() { send(fmt.Sprintf(`{"op": "get", "table": "acct", "key": [%d]}`, 1+i%accounts)) })
		if time.Sleep(20 * time.Millisecond); i%4 == 0 {
			callers.Go(func() {
				if reply := send(other); !strings.HasPrefix(reply, `{"results"`) {
					first.Do(func() { failure = errors.New(reply) })
				}
			})
		}
	}
	callers.Wait()
	m.did(holder.Exec(m.Context(), "COMMIT"))
	m.awaitReply(`"results"`, pay(0))
	return failure
}

func TestHotRowThatASessionHoldsFailsNoWriteOfAnother(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.ok(m.failureBeside("UPDATE acct SET bal = 1 WHERE id = 1", 1, gatewayOp("add", "acct", 2, `"bal": 1`)))
}

func TestTableThatASessionLocksFailsNoWriteOfAnother(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable})
	m.ok(m.failureBeside("LOCK acct", 400, gatewayOp("add", "jobs", 2, `"n": 1`)))
	m.ok(m.failureBeside("LOCK acct", 400, `{"op": "get", "table": "jobs", "key": [2]}`))
}
