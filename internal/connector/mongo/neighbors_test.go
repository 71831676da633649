package mongo

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func (f *fixture) wantRisks(when string, names ...string) {
	f.Helper()
	risks, err := f.open().Risks(f.ctx)
	f.ok(err)
	var found []string
	for _, risk := range risks {
		found = append(found, risk.Lost)
	}
	f.require(slices.Equal(found, names), "%s, the risks are %v, want %q", when, risks, names)
}

func TestOnlyWhatWeakensTheFenceIsARisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))
	admin, other := f.cluster.Admin.Database("admin"), f.cluster.Admin.Database("other")
	f.wantRisks("without the rights", "no_write_block")
	f.granted().wantRisks("alone")

	f.ok(f.database.AddUserIn(f.ctx, "admin", "monitor", "clusterMonitor", bson.M{"role": "read", "db": "other"}))
	f.ok(f.database.AddUserIn(f.ctx, "admin", "archivist", "backup"))
	f.config.Readers = []string{"archivist"}
	f.run(f.admin, "create", "totals", "viewOn", "accounts")
	f.wantRisks("beside a monitor, a backup and a view")

	f.run(admin, "createRole", "shop", "privileges", bson.A{}, "roles", bson.A{bson.M{"role": "readWrite", "db": "other"}})
	f.ok(f.database.AddUserIn(f.ctx, "admin", "shop", "shop"))
	f.wantRisks("beside a user of another database", "shared_cluster")
	f.run(admin, "dropUser", "shop")
	f.run(other, "create", "runs")
	f.wantRisks("beside another database", "shared_cluster")
	f.ok(other.Drop(f.ctx))
	withAudit(f).wantRisks("before the start, beside a collection that the application may use", "shared_database", "shared_database")
	f.run(f.admin, "drop", "audit")
	f.config.GatewayFence = true
	f.wantRisks("with the gateway as the fence by choice")
	f.run(f.admin, "revokeRolesFromUser", mongotest.Migrator, "roles", bson.A{"userAdmin"})
	f.wantRisks("where no role can be changed", "gateway_fence")
	f.run(other, "create", "runs")
	f.wantRisks("where no role can be changed, beside another database", "gateway_fence", "shared_cluster")
	f.ok(other.Drop(f.ctx))
	f.run(f.admin, "grantRolesToUser", mongotest.Migrator, "roles", bson.A{"userAdmin"})
	f.config.GatewayFence = false

	f.side = f.open()
	f.copying().copied().wantRisks("under way")
	f.run(other, "create", "runs")
	f.wantRisks("under way, beside a database whose writers are unseen", "shared_cluster", "other_writers")
	f.accepting("other_writers").wantRisks("once those are vouched for")
	withAudit(f).wantRisks("beside another collection", "shared_database", "shared_database")
	f.givePass(f.database.Name, mongotest.AppUser)
	f.wantRisks("beside another collection, with a pass", "shared_database")
	f.run(f.admin, "drop", "audit")
	f.wantRisks("with a pass alone", "shared_database")
	f.run(admin, "dropRole", "pass_"+mongotest.AppUser)
	f.run(admin, "revokePrivilegesFromRole", "tidemark_"+f.database.Name, "privileges", bson.A{f.on("", fence.BypassAction)})
	f.wantRisks("in one that began without the right to bypass", "no_bypass")
}

func TestCheckNamesTheIndexesThatTheBlockHoldsUp(t *testing.T) {
	t.Parallel()
	f, _ := laterWave(t, mongotest.Options{})
	other := f.cluster.Admin.Database("other")
	for db, collection := range map[*mongo.Database]string{f.admin: "audit", other: "sessions"} {
		f.run(db, "createIndexes", collection, "indexes", bson.A{store.Doc("name", "expiry", "key", store.Doc("at", 1), "expireAfterSeconds", 60), store.Doc("name", "plain", "key", store.Doc("n", 1))})
	}
	said := func() string {
		problems, err := f.side.Check(f.ctx)
		f.ok(errors.Join(err, store.Refusal(problems)))
		return fmt.Sprint(problems)
	}
	own, others := `"expiry" of `+f.database.Name+".audit", `"expiry" of other.sessions`
	text := said()
	f.require(strings.Contains(text, own) && strings.Contains(text, `TTL indexes in "other"`) && !strings.Contains(text, "plain"), "check says %s", text)
	f.run(f.admin, "grantRolesToUser", mongotest.Migrator, "roles", bson.A{store.Doc("role", "read", "db", "other")})
	text = said()
	f.require(strings.Contains(text, own) && strings.Contains(text, others), "check says %s", text)
	f.accepting("shared_cluster")
	f.require(!strings.Contains(said(), "TTL"), "with no block, check says %s", said())
}
