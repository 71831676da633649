package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRollbackWithoutTheTargetFinishesALeaveThatItTakesOver(t *testing.T) {
	const hostUnreachable = 6
	m := migrate(t, setup{schema: acct + jobsTable, mongo: mongotest.Options{FailPoints: true}})
	m.cutover()
	m.awaitRouteOf("jobs", "target")
	m.settle()
	m.failCommands("alwaysOn", bson.M{"failCommands": bson.A{"renameCollection"}, "errorCode": hostUnreachable})
	defer m.leaveUntil("jobs", `"live":"source"`)()
	m.killTarget()
	m.cli.Must("rollback", "--without-target", "--accept-loss", "target")
	m.pg.MustExec(t, pgtest.App, "UPDATE jobs SET n = 1 WHERE id = 1; UPDATE acct SET bal = 1 WHERE id = 1")
	m.restartMongo(m.mongo.Sets[0])
	clitest.Eventually(t, "the target to rejoin", func() bool { return m.cli.Status().Ready })
	m.cutover()
	m.wantYielded("jobs")
}
