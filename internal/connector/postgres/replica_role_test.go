package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestGatewayChecksForeignKeysWhenItsUserStartsInTheReplicaRole(t *testing.T) {
	f := parallel(t, acct+"CREATE TABLE pay (id int PRIMARY KEY, acct int8 REFERENCES acct)")
	f.admin("ALTER ROLE " + pgtest.Migrator + " IN DATABASE " + f.name + " SET session_replication_role = replica")
	f.fails(f.execute(f.op(record.Insert, "pay", 1, -1)).Err, side.ErrInvalid)
	f.ok(f.execute(f.op(record.Insert, "pay", 1, 1)).Err)
}
