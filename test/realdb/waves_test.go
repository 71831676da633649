package realdb

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const twoWaves = acct + "CREATE TABLE customers (id bigint PRIMARY KEY, visits bigint); INSERT INTO customers VALUES (1, 0), (2, 0)"

// keepAdding adds 1 to a column of row 1 through the gateway, which must never refuse.
func (m *migration) keepAdding(table, column string) (stop func() int) {
	return m.repeat(func(context.Context, int) error {
		reply := m.ask(http.MethodPost, "/v1/txn", fmt.Sprintf(`{"ops": [{"op": "add", "table": %q, "key": [1], "values": {%q: 1}}]}`, table, column))
		if !strings.HasPrefix(reply, `{"results"`) {
			return fmt.Errorf("the gateway said of %s: %s", table, reply)
		}
		return nil
	})
}

func TestASecondWaveLeavesTheFirstOneLive(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, mongo: sharded, file: "tables: [customers]"})
	m.cutover()
	m.cli.Must("finish")
	stopGateway := m.keepAdding("customers", "visits")
	visit := func(ctx context.Context, _ int) error {
		return m.app.Client().UseSession(ctx, func(ctx context.Context) error {
			_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
				return m.app.Collection("customers").UpdateByID(ctx, 2, bson.M{"$inc": bson.M{"visits": 1}})
			})
			return err
		})
	}
	stopDriver := m.repeat(visit)

	m.fileLines = "tables: [acct]"
	m.start()
	m.cli.Must("abort")
	m.start()
	m.wantTargetClosed(m.app)
	const both = `{"ops": [{"op": "get", "table": "customers", "key": [1]}, {"op": "get", "table": "acct", "key": [1]}]}`
	if reply := m.ask(http.MethodPost, "/v1/txn", both); !strings.Contains(reply, "different databases") {
		t.Errorf("a transaction over both sides gave %s", reply)
	}
	m.cutover()
	if reply := m.ask(http.MethodPost, "/v1/txn", both); !strings.Contains(reply, `"side":"target"`) {
		t.Errorf("a transaction over both waves gave %s", reply)
	}
	m.set("acct", 1, bson.M{"bal": 7})
	visits := stopDriver() // a freeze may end a transaction that is under way
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")
	stopDriver = m.repeat(visit)
	m.cutover()
	m.cli.Must("finish")
	m.wantDocuments(1, "customers", bson.M{"_id": 1, "visits": stopGateway()})
	m.wantDocuments(1, "customers", bson.M{"_id": 2, "visits": visits + stopDriver()})
}

var errNotLive = errors.New("MongoDB is not live")

// addIfLive adds 1 to an account with a plain driver, and checks the fence itself, as docs/mongodb.md shows.
func (m *migration) addIfLive(ctx context.Context, id int) error {
	control := m.app.Collection("_tidemark")
	return m.app.Client().UseSession(ctx, func(ctx context.Context) error {
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
			var fence struct {
				Migration string
				Step      int
			}
			if err := control.FindOne(ctx, bson.M{"_id": "state", "collections": "acct"}).Decode(&fence); err != nil {
				return nil, err
			} else if fence.Step != 4 {
				return nil, errNotLive
			}
			if _, err := control.UpdateByID(ctx, fmt.Sprint(fence.Migration, "/guard/ticket/", rand.N(256)), bson.M{"$inc": bson.M{"touched": 1}}); err != nil {
				return nil, err
			}
			return m.app.Collection("acct").UpdateByID(ctx, id, bson.M{"$inc": bson.M{"bal": 1}})
		}, options.Transaction().SetWriteConcern(writeconcern.Majority()))
		return err
	})
}

// grantOnCluster gives a user of the target some actions, and the right to see the write block.
func (m *migration) grantOnCluster(user string, actions ...string) {
	privileges := bson.A{
		bson.M{"resource": bson.M{"cluster": true}, "actions": actions},
		bson.M{"resource": bson.M{"db": "config", "collection": "user_writes_critical_sections"}, "actions": bson.A{"find"}},
	}
	m.ok(m.mongo.Admin.Database("admin").RunCommand(m.Context(), bson.D{{Key: "createRole", Value: "for_" + user}, {Key: "privileges", Value: privileges}, {Key: "roles", Value: bson.A{}}}).Err())
	m.ok(m.admin.RunCommand(m.Context(), bson.D{{Key: "grantRolesToUser", Value: user}, {Key: "roles", Value: bson.A{bson.M{"role": "for_" + user, "db": "admin"}}}}).Err())
	for _, router := range m.mongo.Routers {
		m.did(router.Run(m.Context(), bson.D{{Key: "invalidateUserCache", Value: 1}}))
	}
}

// The stand-in for a managed service's user has built-in roles that Atlas offers, and no right to users, roles or others' sessions.
func TestTheGatewayIsTheFenceWhereRolesCannotBeChanged(t *testing.T) {
	t.Parallel()
	for name, topology := range map[string]mongotest.Options{"replica set": {}, "sharded": sharded} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{schema: acct, mongo: topology})
			roles := []any{"readWrite", "dbAdmin"}
			for _, role := range []string{"clusterMonitor", "backup", "enableSharding"} {
				roles = append(roles, bson.M{"role": role, "db": "admin"})
			}
			m.ok(m.target.AddUser(t.Context(), "managed", roles...))
			m.targetURL = strings.Replace(m.targetURL, "//"+mongotest.Migrator, "//managed", 1)
			m.cli.Refused("fence: gateway", "check", "-f", m.file())
			file := fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, fence: gateway}\n", m.sourceURL, pgtest.App, m.targetURL)
			m.cli.Refused("no_write_block", "start", "-f", m.cli.File(file+"accept_lost: [gateway_fence]\n"))
			blocked := topology.Shards == 0
			if blocked {
				m.grantOnCluster("managed", "bypassWriteBlockingMode", "setUserWriteBlockMode")
				m.grantOnCluster(mongotest.AppUser, "bypassWriteBlockingMode") // for the driver that checks the fence itself
			} else {
				file += "accept_lost: [no_write_block]\n"
			}
			m.cli.Start(file)
			m.cli.Ready()
			stop := m.keepAdding("acct", "bal")
			var plainAdds atomic.Int64
			stopPlain := m.repeat(func(ctx context.Context, _ int) error {
				err := m.addIfLive(ctx, 3)
				if err == nil {
					plainAdds.Add(1)
				} else if errors.Is(err, errNotLive) {
					return retry.Sleep(ctx, time.Millisecond)
				}
				return err
			})
			for range 2 {
				m.cutover()
				before := plainAdds.Load()
				clitest.Eventually(t, "a plain driver's write", func() bool { return plainAdds.Load() > before })
				m.rollback()
			}
			added := stop()
			stopPlain()
			m.wantRows("SELECT bal FROM acct WHERE id = 3", fmt.Sprintf("(%d)", plainAdds.Load()))
			m.wantRows("SELECT bal FROM acct WHERE id = 1", fmt.Sprintf("(%d)", added))

			credit := bson.M{"$set": bson.M{"bal": 5}}
			if _, err := m.newTargetUser("stranger", "readWrite").Collection("acct").UpdateByID(t.Context(), 2, credit); blocked == (err == nil) {
				t.Fatalf("a plain driver's update on the closed side gave %v", err)
			} else if blocked { // Without the block, it is that update which must go on record.
				m.did(m.admin.Collection("acct").UpdateByID(t.Context(), 2, credit))
			}
			m.cli.Refused("foreign write", "verify")
			m.cli.Run("repair")
			m.cli.Must("dismiss")
			m.cutover()
			m.cli.Must("finish")
			m.wantDocuments(2, "acct", bson.M{"bal": bson.M{"$gt": 0}})
			m.wantDocuments(1, "acct", bson.M{"_id": 1, "bal": added})
		})
	}
}
