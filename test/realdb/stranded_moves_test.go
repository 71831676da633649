package realdb

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRollbackWithoutTheTargetTakesATableWhoseRowsChangeShards(t *testing.T) {
	m := migrate(t, setup{
		mongo: mongotest.Options{Shards: 2}, file: "mapping: {pay: {shard_key: [ref]}}\naccept_lost: [pay_pkey]",
		schema: "CREATE TABLE pay (id int PRIMARY KEY, ref int NOT NULL); INSERT INTO pay VALUES (1, 1)",
	})
	m.cutover()
	m.settle()
	m.cli.Must("rollback", "--without-target", "--accept-loss", "target")
	m.wantRows("SELECT id, ref FROM pay", "(1,1)")
}
