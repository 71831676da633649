package mongo

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestARefusalThatWillNotPassIsAboutTheMigration(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		f := newFixture(t, c).copying()
		admin := c.Admin.Database("admin")
		for cause, step := range map[string]struct{ harm, mend func() }{
			"refuses Tidemark's user": {
				func() {
					f.run(f.admin, "createRole", "less", "roles", bson.A{"read"}, "privileges", bson.A{f.on("_tidemark", "update")})
					f.run(f.admin, "grantRolesToUser", mongotest.Migrator, "roles", bson.A{"less"})
					f.run(f.admin, "revokeRolesFromUser", mongotest.Migrator, "roles", bson.A{"readWrite"})
				},
				func() { f.run(f.admin, "grantRolesToUser", mongotest.Migrator, "roles", bson.A{"readWrite"}) },
			},
			"blocks all users' writes": {
				func() { f.ok(admin.RunCommand(f.ctx, store.Doc("setUserWriteBlockMode", 1, "global", true)).Err()) },
				func() { f.ok(admin.RunCommand(f.ctx, store.Doc("setUserWriteBlockMode", 1, "global", false)).Err()) },
			},
			"has become a view": {
				func() { f.run(f.admin, "drop", "accounts"); f.run(f.admin, "create", "accounts", "viewOn", "other") },
				func() { f.run(f.admin, "drop", "accounts"); f.ok(f.side.Reshape(f.ctx)) },
			},
		} {
			batch := f.batch(0, f.put(account(1, 1, "secret")))
			step.harm()
			f.ok(f.side.Routers.Refresh(f.ctx))
			err := f.side.Apply(f.ctx, batch)
			lasting, ok := errors.AsType[*side.MigrationError](err)
			f.require(ok && strings.Contains(lasting.Cause, cause) && !strings.Contains(err.Error(), "secret"), "where MongoDB %s, replay gave %v", cause, err)
			step.mend()
			f.ok(f.side.Routers.Refresh(f.ctx))
			f.ok(f.side.Apply(f.ctx, batch))
		}
	})
}
