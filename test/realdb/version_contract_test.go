package realdb

import (
	"testing"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestMappingThatTheLogsCannotServeIsRefusedUntilAccepted(t *testing.T) {
	const mapping = `mapping:
  kept: {every_version: true, shard_key: [depot]}
  hidden: {shard_key: [depot], columns: {pin: {exclude: true}}}
  sound: {every_version: true, columns: {pin: {exclude: true}}}
  noted: {every_version: true}
`
	m := prepare(t, setup{mongo: mongotest.Options{Shards: 1}, file: mapping + "accept_lost: [kept_pkey, hidden_pkey]", schema: `
		CREATE TABLE kept (id int PRIMARY KEY, depot int NOT NULL, pin int); CREATE TABLE hidden (LIKE kept INCLUDING ALL);
		CREATE TABLE sound (LIKE kept INCLUDING ALL); CREATE TABLE noted (id int PRIMARY KEY, note text)`})
	m.cli.Refused("accept_lost: [kept_pkey, hidden_pkey, noted.large_values, hidden.inherited_values, kept.moved_versions]", "start", "-f", m.file())
	m.sql("ALTER TABLE noted REPLICA IDENTITY FULL")
	m.fileLines = mapping + "accept_lost: [kept_pkey, hidden_pkey, hidden.inherited_values, kept.moved_versions]"
	m.start()
	m.cli.Ready()
	m.sql("ALTER TABLE sound ADD memo text")
	m.awaitBlocker("sound.large_values")
	m.cli.Refused("tidemark waive sound.large_values", "cutover")
}

func TestLateRuleInAMigrationOfManyLanesBlocksTheCutoverUntilRecopied(t *testing.T) {
	m := prepare(t, setup{file: "mapping: {acct: {every_version: true}}", schema: "CREATE TABLE acct (id int PRIMARY KEY, seat int)"})
	m.restartAs(clitest.Release(t, "v0.4.0"), (*local.Node).Wipe)
	m.start()
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.awaitSchema()
	m.sql("CREATE UNIQUE INDEX ON acct (seat)")
	m.awaitBlocker("tidemark waive acct.lanes")
	m.cli.Must("recopy", "acct")
	m.cutover()
}
