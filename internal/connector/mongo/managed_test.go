package mongo

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Atlas's manual lists no moveCollection for its enableSharding role, which MongoDB's own has.
func TestCheckAdvisesNoRoleThatAManagedUserHas(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))
	f.config.GatewayFence = true
	f.side = f.open()
	login := access.Login{Users: []access.UserName{{User: "tidemark", DB: "admin"}}, Roles: []access.RoleName{
		{Role: "readWrite", DB: f.database.Name}, {Role: "dbAdmin", DB: f.database.Name}, {Role: "clusterMonitor", DB: "admin"}, {Role: "backup", DB: "admin"},
	}}
	for _, want := range []string{`give it enableSharding on "admin";`, "give it a custom role with moveCollection"} {
		fix := f.side.RightsProblems(login, store.Need{DB: f.database.Name, Actions: []string{"moveCollection"}})[0].Fix
		f.require(strings.HasPrefix(fix, want) && strings.Contains(fix, "M10"), "with the roles %v, the fix is: %s", login.Roles, fix)
		login.Roles = append(login.Roles, access.RoleName{Role: "enableSharding", DB: "admin"})
	}
}
