package mongo

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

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
	withAudit(f).wantRisks("before the start, beside what may be an earlier wave")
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
	withAudit(f).wantRisks("beside another collection", "shared_database")
	f.okay(f.admin.Collection("_tidemark").UpdateByID(f.ctx, store.StateID, store.Doc("$unset", store.Doc("asked", 1, "block", 1))))
	f.wantRisks("in a migration that an earlier release began")
	f.run(admin, "revokePrivilegesFromRole", "tidemark_"+f.database.Name, "privileges", bson.A{f.on("", fence.BypassAction)})
	f.wantRisks("in one that began without the right to bypass", "no_bypass")
}
