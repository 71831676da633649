package postgres_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Databases that came from PostgreSQL 8.2 or from other engines often have these.
func TestImplicitCastsMakeNoStatementAmbiguous(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "")
	for _, typ := range []string{"int2", "int4", "int8", "oid", "numeric", "float4", "float8", "date", "time", "timestamptz", "interval", "uuid"} {
		f.admin("CREATE CAST (" + typ + " AS text) WITH INOUT AS IMPLICIT; CREATE CAST (varchar AS " + typ + ") WITH INOUT AS IMPLICIT")
	}
	f.exec(acct + "CREATE TABLE pay (id serial PRIMARY KEY, acct int8 REFERENCES acct, code varchar UNIQUE DEFERRABLE); CREATE TABLE tag (k varchar PRIMARY KEY)")
	f.replan()
	f.wantNoRefusal()
	f.prepare()
	f.ok(f.execute(f.op(record.Get, "pay", 9), f.op(record.Add, "acct", 1, 5)).Err)
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
	f.require(errors.As(f.execute(f.op(record.Get, "acct", 1)).Err, new(*side.FencedError)), "the fence does not name itself")
	f.ok(f.apply(f.put("pay", 7, 1, "a"), f.remove("acct", 2), f.put("tag", "a"), f.remove("tag", "b")))
	f.ok(f.side.KeepFence(f.ctx))
	f.ok(f.side.Rehearse(f.ctx))
	f.move(side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.want("nextval('pay_id_seq')", "8")
}
