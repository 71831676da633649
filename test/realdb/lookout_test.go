package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRollbackIsGivenUpOverADeleteInItsPause(t *testing.T) {
	m := prepare(t, setup{schema: acct, mongo: sharded})
	pass := bson.M{"resource": bson.M{"cluster": true}, "actions": bson.A{"bypassWriteBlockingMode"}}
	m.ok(m.admin.Client().Database("admin").RunCommand(t.Context(), bson.D{{Key: "createRole", Value: "pass"}, {Key: "privileges", Value: bson.A{pass}}, {Key: "roles", Value: bson.A{}}}).Err())
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "grantRolesToUser", Value: mongotest.AppUser}, {Key: "roles", Value: bson.A{bson.M{"role": "pass", "db": "admin"}}}}).Err())
	m.cli.Start(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, fence: gateway}\n", m.sourceURL, pgtest.App, m.targetURL))
	m.cutover()
	m.cli.Ready()

	// A payment holds the freeze until it commits, and a lock on its row then holds the drain.
	lock, err := m.pg.Connect(t, pgtest.Admin).Begin(t.Context())
	m.ok(err)
	m.did(lock.Exec(t.Context(), "SELECT FROM acct WHERE id = 1 FOR UPDATE"))
	payment, control := m.beginOnTarget(), m.app.Collection("_tidemark")
	var state struct{ Migration string }
	m.ok(control.FindOne(payment, bson.M{"_id": "state"}).Decode(&state))
	m.did(control.UpdateByID(payment, state.Migration+"/guard/ticket/7", bson.M{"$inc": bson.M{"touched": 1}}))
	m.did(m.app.Collection("acct").UpdateByID(payment, 1, bson.M{"$inc": bson.M{"bal": 5}}))

	var output string
	var code int
	ended := make(chan struct{})
	go func() { output, code = m.cli.Run("rollback"); close(ended) }()
	// A busy machine may give the rollback up sooner.
	awaitState := func(field string, value any) {
		m.ok(retry.Quick.Until(t.Context(), func() (bool, error) {
			select {
			case <-ended:
				return true, nil
			default:
				found, err := control.CountDocuments(t.Context(), bson.M{"_id": "state", field: value})
				return found > 0, err
			}
		}))
	}
	awaitState("step", side.Frozen)
	m.ok(commit(payment))
	awaitState("access", access.Read)
	m.did(m.app.Collection("acct").DeleteOne(t.Context(), bson.M{"_id": 2}))
	m.ok(lock.Rollback(t.Context()))
	if <-ended; code == 0 {
		t.Fatalf("the rollback went ahead: %s", output)
	}
	if !strings.Contains(output, "was written after the freeze") && !strings.Contains(output, "deadline exceeded") {
		t.Fatalf("the rollback was given up for another reason: %s", output)
	}

	m.rollback()
	m.wantRows("SELECT id, bal FROM acct WHERE id <= 2", "(1,5)")
	m.wantForeign("verify", 0)
}
