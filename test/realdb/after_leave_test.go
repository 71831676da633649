package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

const jobsTable = "CREATE TABLE jobs (id bigint PRIMARY KEY, n bigint); INSERT INTO jobs VALUES (1, 0), (2, 0);"

func TestTableThatLeavesALiveSourceKeepsItsRowsItsGatewayAndTheWriteBlock(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable})
	m.unlogged("DELETE FROM jobs WHERE id = 2")
	m.cli.Must("leave", "jobs")
	m.wantKeptInAnyOrder(`target jobs {"id":2,"n":0}`)

	work, pay := gatewayOp("add", "jobs", 1, `"n": 1`), gatewayOp("add", "acct", 1, `"bal": 1`)
	m.cutover()
	m.awaitRouteOf("acct", "target")
	m.awaitReply(`"side":"source"`, work)
	m.expectReply("different databases", work, pay)
	m.rollback()
	m.awaitReply(`"side":"source"`, work+","+pay)
	m.awaitDocuments(1, "_tidemark", bson.M{"_id": "state", "block.sole": true})

	m.cli.Must("abort")
	m.awaitReply(`"side":"source"`, work)
}

func TestTableThatWasDroppedAndIsMadeAgainAfterTheCutoverGetsItsIndexes(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable})
	m.sql("DROP TABLE jobs")
	m.awaitHalt("jobs")
	m.cli.Must("recopy", "jobs")
	m.cutover()
	m.sql("CREATE TABLE jobs (id bigint PRIMARY KEY, n bigint)")
	m.awaitHistory(`bringing table "jobs"`)
	m.sql("CREATE UNIQUE INDEX ON jobs (n)")
	m.awaitUniqueIndex("jobs")
	m.finishOnceFollowed()
}
